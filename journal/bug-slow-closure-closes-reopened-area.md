# A slow closure can still close a reopened area

Reports: K9
Status: partly fixed

This is what [the leases](closure-leases.md) leave of [a paused closure's bug](bug-paused-closure-closes-reopened-area.md). It was found by reading, and a test has since shown it.

**Cause.** A request that misses its lease of 250 ms gets one of 1 s, and then of 5 s, for which no reopening waits. If its node pauses in such an attempt while another request closes the area and a user reopens it, the area closes again.

| option | why not |
|---|---|
| Only the short lease | A cluster whose reads lag by over 250 ms could close nothing |
| A reopening waits 5 s after a first closure | Every mistaken closure would last 5 s, for a case that needs lagging reads, a pause, a second request and a reopening within that time |

The fault is on the safe side, and the listing shows the freeze. K9's other case is the API's promise: a resend whose session covers a reopening within 2 s of its `as_of` equals a new request in every field, so no fix exists.

`secondAttemptStillClosesAnAreaThatIsReopenedWithinItsLease` expects the bug.

**A second trigger,** which an independent tester (a model) showed on real nodes without a pause. A closure above 32 KiB is [sent ahead](bug-large-plan-costs-majority.md), behind other large plans, and so misses the short lease.
On a link of 20 Mbit/s beside three or four closures of 950 KB, 5 of 18 rounds left a freeze after an admitted reopening. With 100 cells none of 8 did, nor did any of 7 at ffb87025, so that change probably causes it.
It stays, because its old bug cost the majority. A retry could keep the short lease while the transfer continues; that was not built.
