# Removing the forced recovery

**Problem.** After four passes of fixes, `--force-recovery` still had six known issues, of which several lost plans or changed verdicts. It had to repair a history while other shards and generations kept running on it.
An offline salvage replaces it. Commit 9e396532 has the code and its tests.

Data that it wrote must still open. This remains for it:

| stored | what reads it |
|---|---|
| ballots of a higher epoch | `Epochs` ignores frames of a lower epoch, and ends a node whose own promises are of one. |
| the log's record with the loss bound | Replay makes the bound the group's origin. A node that had not yet copied the lost crossing plans thus waits for a snapshot, and does not decide without them. |
| `rollback_count` in `layout.json` | A higher count still overrides a later generation, as an outdated cluster directory may name one. A data directory with a lower count [ends its node](bug-rolled-back-generation-deleted.md). |
| plans whose target or core was lost | The engine, feeds and explanations still tolerate them. |

Two forced recoveries could start the same epoch, and 0.3.0 kept the earlier one's disks out by their time. 0.4.0 lacks that comparison, and 0.5.0 [makes it at the first start](bug-forced-recoveries-share-an-epoch.md).
It cannot be restored for a cluster that has run 0.4.0: that release drops the record with the time at its first truncation of the log, so the losing disk has nothing to be compared with. If such a disk is started anyway,
its different digest stops it once a majority has the other history, and a salvage refuses the two stores as a fork once both have passed it.

**Checks.** `test_cluster_that_0_3_0_forced_opens_whole_and_refuses_the_disk_that_it_lost` forces one of two shards with the real 0.3.0. A cluster that 0.3.0 had rolled back to generation 0 was opened once by hand: it kept its digest, and completed a further layout change.
