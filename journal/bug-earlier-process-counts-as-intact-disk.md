# An earlier process counts as an intact disk beside stopped nodes

Reports: v8 core 2
Status: open

An independent tester (a model) found this by reading the [machine marker](machine-marker.md), and wrote a script for three and four real nodes. The quorums involved are those of 0.4.0.

1. C is stopped and suspended. A is cut off, and recovers on a new machine from B and its proxy for C. A and B acknowledge a plan.
2. B loses its disk. B and C start beside the earlier A. The three form a disk quorum with two witnesses, and serve without the plan.

**Cause.** A stopped node never learns of the replacement, and the earlier process's disk is in effect an old copy. The schedule needs f stopped nodes and f lost disks,
so f + 1 disks are old or empty, one more than [the guarantees](../docs/protocol.md#guarantees) assume. With twelve regions, that is five stopped nodes and five lost disks. But no operator has restored a disk, so it is listed.

**What a fix needs.** In step 2 the nodes see only a lost disk beside two witnesses, so step 1 has to wait.

| option | assessment |
|---|---|
| A new machine needs its full count of peers despite proxies | Every new pod would need `attest` beside a stopped minority, also after a SIGTERM, which the manual promises to work. Odd groups would need machine incarnations too. Not built. |
| The same, unless the peers saw the earlier process leave | It keeps that promise, but peers forget a departure with the incarnation, so it needs a stored field. An earlier machine that restarts with its disk would still lose the plan. Not built. |

**Test.** `MachineTest.losesEntryIfEarlierProcessMeetsStoppedMemberAndEmptyDisk` expects the loss.
