# `max_delay_seconds` skipped every free delay

Reports: v4 flights 10
Status: fixed

An independent tester (a model) had an order excluded at time T, and offered it again for T − 10 minutes with a limit of 600 s. It was excluded at 600 s, although ten slots were empty.

**Cause.** If the last candidate was saved and the first was not, the request began its [sequence](bug-delayed-flight-books-twice.md) at the last, and ended there.

| option, by reasoning | result |
|---|---|
| Always begin at the first | The plan at T may name a successor that is still in flight, and that a node of 0.4.0 would file for this same request. Both would be booked |
| Keep the branch if the plan at T names a successor | The usual exclusion at T has one, so the bug would stay. And the sequence would still depend on the limit |
| **File each unsaved successor that a saved candidate names, and begin at the first unless one is admitted** | Chosen. That files only what the other request's own sequence files next |

Those successors do not count as visited, so the request's own sequence still depends only on its saved plans.

**Limit.** Two requests with different starts that run at the same time are two requests, and can each book.

**Tests.** `DelayedFilingTest.excludedLastDelayHidesNoEarlierOne` failed before, and so did two cases of `earlierStartBooksNothingBesideAttemptOfLaterStart`: with a lower limit, 0.4.0 booked twice.

**Cost.** None, unless such a successor exists.
