# A closure misjudged its as_of across a downtime

Reports: v4 flights 6, v4 history 2
Status: fixed

Found by two independent testers (models). A closure that was resent after a downtime of 6 minutes left the area open. After `confirm-time`, a late copy closed a reopened area.

Cause: `as_of` became a position by subtracting the request's age from the position clock, which stands still in a downtime.

Fix: `RequestTime` compares it with the reopening's filing time. A filing time in the future, from clocks that were ahead, stops no closure.

Tests: `ClosureFilingTest.onlyAReopeningThatWasFiledAfterAsOfStopsTheRequest` and `RequestTimeTest`. Both testers' scripts showed the fault on 0.4.0, and pass. No cost.
