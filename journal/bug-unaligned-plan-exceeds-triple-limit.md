# An unaligned plan reserved more than 1,000,000 triples

Status: fixed

An independent tester (a model) confirmed that 10,000 cells in 4 layers for 25 minutes from 1 s after a slot boundary were admitted in a dry run: 1,040,000 triples, where the contract requires 413.

Cause: `PlanSize` counted a window by its duration, so that no shift changes a count.

Fix: every plan but a shift or a release also counts the slots that it overlaps. Those two keep the duration's count, because a flight at the limit must stay amendable, and can hold up to twice the limit.

Test: `PlanValidatorTest.countsEverySlotThatANewFlightOverlaps`.
