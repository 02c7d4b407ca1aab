# Local votes starved the backlog of a busy deciding thread

Reports: none
Status: fixed

An independent tester (a model) found this in the simulator, before the queue of local votes was released. One thread's steps took 10 ms, and 400 plans/s crossed all partitions.
It kept up with live traffic, but never recovered from a single stall of 300 ms.

**Cause.** A step took no events older than 100 ms while any local vote was queued, so that chains of votes end first. But the threads that were ahead sent a vote during every step, until the limit on skew stopped them.
And each step that waited lost its 12 batches, so a backlog was processed more slowly than live events.

**Fix.** Only a verdict on an entry that the thread has already received delays its backlog. The next step also takes the events by which the backlog grew meanwhile, up to 20 ms of them.

| lag 4 s after the stall's start, in ms | 2 threads | 4 threads | other cases of `LaggingNodeTest` |
|---|---|---|---|
| before | 1,375 | 510 | pass |
| only the first rule | 1,170 | 5 | pass |
| and 12 more batches for each of up to 3 waiting steps | 15 | 5 | one fails |
| and up to 100 ms of growth | 15 | 5 | two fail |
| **and up to 20 ms of growth** | 15 | 5 | pass |

**Test.** `LaggingNodeTest.busyThreadCatchesUpAfterStall`, whose three cases with a stall failed before. `WorkerInboxTest` covers the wait for votes, without which `LaggingNodeTest` still passed, and the limit on skew.

**A cost, since removed.** The limit on skew passed one thread's lasting overload on to unrelated partitions. With steps of 50 ms for 4 s, their slowest verdict took 83 ms without the limit, and 2,400 ms with it.
A longer limit would only postpone that. It now holds only a thread for which no client waits: one that is 1.5 s behind, or any while a partition's unapplied plans are at their memory limit. Both refuse plans at once.
`LaggingNodeTest.overloadedThreadDelaysNoVerdictOfAnotherPartition` failed before.
