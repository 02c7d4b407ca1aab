# A new closure after a confirmed reopening is dropped

Reports: v5 airspace 5
Status: fixed

An independent tester (a model) paused one of three nodes repeatedly. At the others, a client reopened an area, got that verdict, and closed it again without a session token. It got the old, inactive closure, and a flight was cleared.

**Cause.** Under a watermark lead, a plan's position, and so its filing time, lies up to 500 ms ahead. The reopening was answered up to 430 ms before its own filing time, so the next request seemed to precede it.

| option | assessment |
|---|---|
| a margin of 500 ms in the comparison | A delayed copy that was sent just before a reopening would close the area again, against the promise |
| **answer a change of closures only once the clock has reached its position** | Chosen. Whatever follows the answer then has a later `as_of` |

It applies to plans without reservations from callers that may change constraints.

**Test.** The tester's script: 0 of 152 closures were dropped, where it had shown the bug. `FinalRefusalTest.answersChangeOfClosuresOnlyAtItsPosition` covers the wait.

**Limit.** A client that learns of the reopening from a feed or a read, and not from its answer, needs that read's session token.

**Cost.** Up to 500 ms for such a plan, only while its stream leads.
