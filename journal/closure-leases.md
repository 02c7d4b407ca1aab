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

A first version gets no position more than L = 250 ms above its read. A request names a closure only after a read through L above that closure's first version.
A request that missed the version V read below V, so its plan is below V + L or nowhere. V's request therefore sees and merges it before anyone has an id to cancel. No clock's accuracy and no length of a pause matters.

A plan that misses its lease is not saved, and its request reads again. Its second and third leases have 1 s and 5 s, and nobody waits for those: a cluster whose reads lag by over 250 ms must still close areas.
There, a pause in such an attempt can close a reopened area, which is the safe side.

Cost: the answer to a first closure takes 250 ms longer. The freeze takes effect as early as before, and an extension pays nothing.
The median of 11 rose from 55 to 324 ms, in one run of each build, with three regions on four shared cores.

## Versions

They come from the index of labels, in the closure's home partition. The earlier read by area [decoded the zone's flights](bug-busy-zone-cannot-be-closed.md), and [missed scheduled versions](bug-cancel-misses-extension.md).
It needs no new message, so it works beside nodes of 0.4.0. The first page bypasses the queue of the caller's large reads.
