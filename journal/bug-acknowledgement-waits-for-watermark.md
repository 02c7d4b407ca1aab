# `wait_ms=0` could wait beyond the commit

Reports: known, K72
Status: partly fixed

**Cause.** A handover at position P voids the entries above P + 1 s, even on a majority of disks. A handover that a node has not seen lies above its lowest watermark.
So it acknowledged a plan only when every watermark was within 1 s of it. An earlier 202 could have lost an acknowledged plan.

**Extent.** A node refuses plans once a watermark lags by 1.5 s, so only those that arrived at a lag of 1 to 1.5 s waited, or whose session led the clock.
`AcknowledgementScheduleTest` sends 300 plans in 15 s of simulated time to one of five regions, one run each:

| fault of another node | over 100 ms, before | longest, ms | over 100 ms, now |
|---|---|---|---|
| crash; partition | 0 | under 68 | 0 |
| it stays live, and misses a clock step of 1.3 s | 37 | 1,091 | 3 |

The first guess, a takeover after a failure, was wrong: that ends well within the second.
No commit is withheld in that run now. The clocks step after 10 s, and the node loses its stream in the elections that follow. Three plans then take up to 370 ms to commit, and five get 503 at once.
The first test counted only answered plans, so it hid those five. It now requires an acknowledgement within 100 ms for each plan outside that half second, and bounds both counts inside it.
Those five [now wait](bug-starved-nodes-refuse.md) for the election, so seven take up to 370 ms and none is refused.
No 202 can precede its commit, so only a clock step without elections would remove this exception. That is not built.

| option | assessment |
|---|---|
| refuse plans from a lag of 1 s | keeps the contract's words, but turns a delayed 202 into a 503 in every region |
| a longer delay from P to the switch | latest reads wait that long, and a shard's outage within it stops the other shards |
| stamp the handover ahead of the clock | its stream's later plans wait as long |
| allow a switch only at whole minutes | needs no stored change, but only makes the wait rarer |
| let the successor take over the void entries | removes the wait, but a successor must then read its predecessor's logs, and an acknowledged plan's position can exceed its token |
| **announce the handover** | built |

**Fix.** `layout change` first files a `HandoverAnnouncement`, at position A. The handover's home partition stamps it only once it has applied A + 5.5 s, and while it has the handover's base version.
An announcement that a partition has not seen lies above its lowest watermark C, like a handover. So P > max(C, min(C, A) + 5.5 s), where A is the lowest open or undecided announcement.
Without one, a commit is acknowledged up to 6.5 s above C. A serving node stamps at most 6.2 s above C: its lag of 1.5 s, and a horizon of 4.7 s after a takeover with slow disks.

An abandonment or an archive closes an announcement. A handover that was stamped before either has a lower base version, and so is excluded if its position is higher.

**What no design with this switch avoids.** From 5.5 s after an announcement until the switch or `layout abort`, which is normally a second or two, the old rule holds.
A node cannot then tell whether a lagging stream holds the handover, and so whether its commit is void. A layout change takes 6 s longer.

**Test.** `AcknowledgementScheduleTest.acknowledgesAtCommitWhileLiveLeaderLags` failed before. `LayoutScheduleTest.refusesHandoverUntilItsAnnouncementIsOldEnough` covers the new rule,
and `predecessorAcknowledgesNothingAboveItsEnd` the old.
