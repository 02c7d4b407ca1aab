# How does a first closure depend on what it read?

An extension names its targets, so the serial rule excludes it after any change that it missed. A first version has no target. It could get a position up to 5 s after its read, and a node's pause of that
length [closed a reopened area](bug-paused-closure-closes-reopened-area.md).

## Options

Only the last was built; the others are reasoned.

| option | why not |
|---|---|
| Cancel the freeze if the next read shows a reopening below it | A newer request may have been confirmed with that freeze. It also saves a plan, and sends events. |
| A rule that excludes the plan after another with its labels | It changes the serial rule. |
| A first plan without effect, which each closure replaces | [Every listing and feed sees it](repeated-closures.md), and nodes of 0.4.0 would not file it. |
| Check the labels again at the stamp | A node that resumes stamps before it has read its peers' frames. |
| A shorter limit alone | A closure and its reopening take a few milliseconds on one site, and a read across regions takes longer. |
| A lease that the other requests wait for | Chosen. |

## Design

A first version gets no position more than L = 250 ms above its read. A request that missed the version V read below V, so its plan is below V + L or nowhere.
`GET /v1/closures/{id}`, which every reopening calls, reads through V + L, and so lists that plan too. No clock's accuracy and no length of a pause matters.

A plan that misses its lease is not saved, and its request reads again. Its second and third leases have 1 s and 5 s: a cluster whose reads lag by over 250 ms must still close areas.
At first nobody waited for those, and [that was a bug](bug-slow-closure-closes-reopened-area.md). The reopening now reads through V + 5 s. The figures and rules below are those of the first lease.

## Who waits

At first the closure's own answer waited for V + L, and merged what it found. That is the urgent request, so the wait has moved to the reopening, which pays it only in a closure's first 250 ms.

| median of 31 in ms; three alternating runs, three regions on three cores | 0.4.0 | the closure waits | the reopening waits |
|---|---|---|---|
| a first closure | 37, 32, 39 | 314, 308, 306 | 42, 37, 34 |
| `GET /v1/closures/{id}` just after it | 19, 20, 21 | 22, 23, 23 | 268, 269, 267 |

The reopening must now recognise a copy that nobody has merged, because its node failed after the filing. Bounds within a minute count at any distance, as in 0.4.0. Within the lease, an equal duration or an equal end suffices, which covers a delayed copy with relative times.
A request that files a separate closure over an overlapping one first waits for that one's lease, so that it is not taken for such a copy.

**A wrong guess.** We first took every overlapping first version within the lease for a copy. `delayedRequestDoesNotExtendShortenedClosure` failed: its user files a shorter plain freeze just after the answer, and the reopening lifted that too.
A stored plan does not say which call filed it. Merging in the background after the answer has the same fault.

**What the move costs.** Each of these needs two requests with equal labels within 250 ms, of which the later one's node fails or pauses between its filing and its next read. Each leaves more closed, and is as in 0.4.0.

- If the two differ by over a minute in both duration and end, the reopening leaves the second.
- A cancellation that skips `GET /v1/closures/{id}` leaves it.
- A permit that is granted meanwhile is missing from the merged freeze.

In the other direction, a plain freeze with a closure's reference and cells, filed within 250 ms of it with the same duration or end, is now reopened with it.

## Versions

They come from the index of labels, in the closure's home partition. The earlier read by area [decoded the zone's flights](bug-busy-zone-cannot-be-closed.md), and [missed scheduled versions](bug-cancel-misses-extension.md).
It needs no new message, so it works beside nodes of 0.4.0. The first page bypasses the queue of the caller's large reads.
