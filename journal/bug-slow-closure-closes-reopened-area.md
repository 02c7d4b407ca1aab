# A slow closure closed a reopened area

Reports: K9, v6 load 1
Status: fixed

This is what [the leases](closure-leases.md) left of [a paused closure's bug](bug-paused-closure-closes-reopened-area.md). It was found by reading.
An independent tester (a model) then showed it without a pause. A closure above 32 KiB is [sent ahead](bug-large-plan-costs-majority.md), behind other large plans. On a link of 20 Mbit/s, 5 of 18 rounds left a freeze after an admitted reopening.

**Cause.** A request that misses its lease of 250 ms gets one of 1 s, and then of 5 s, for which no reopening waited.

A node whose reads lag by some time cannot see a reopening within that time. So either it closes nothing, or the reopening waits as long, or it learns of the request from a saved plan.

| option | assessment |
|---|---|
| Only the short lease | A cluster whose reads lag by over 250 ms could close nothing |
| Keep the short lease while a large plan is sent ahead | It leaves the lagging reads |
| A slow request first files a marker, which the reopening awaits or cancels | The delayed copy then saves a plan, and users see markers whenever the cluster is slow |
| The request cancels its own freeze afterwards | A newer request may have been confirmed with that freeze |
| **The reopening waits for the longest lease** | Chosen, and the only one built |

**Fix.** `GET /v1/closures/{id}` reads through 5 s above the closure's first version. It waits on a timer, because a read's own wait ends after 5 s.

**Cost.** A reopening in a closure's first 5 s waits for their end; before, it was 250 ms. No closure is slower. The console reads the state of an active closure without that call.

**Test.** `ClosureFilingTest.reopeningListsAFreezeThatArrivesAtTheEndOfTheLongestLease` failed without the fix.

K9's other case is the API's promise: a resend whose session covers a reopening within 2 s of its `as_of` equals a new request in every field, so no fix exists.
