# A survivor that missed a layout change deletes the last copy

Reports: recovery retest 3, last 1, later ops 1
Status: partly fixed

An independent tester (a model) of the recovery fixes found it. One node missed a layout change, and the other disks were then lost. The erased nodes knew the new layout from their
cluster directories, which bug-deleted-generation-starts-again.md introduced. The survivor learned it from them, and deleted its generation.

A node took a completed change as proof that the successor has the history. It now deletes a predecessor only once its own stores of the current generation are synced through the switch.
A node that was removed in its absence keeps its data.

`LayoutFaultClusterTest.nodeThatMissedChangeKeepsOldDataUntilItHasNewCopy` shows it. A returning node now needs disk space for both generations, like any other.

The data stays, but `--force-recovery` does not return to an earlier generation, so the cluster waits. No fix was tried: layouts only move forward, and the other nodes would have to abandon a generation
whose disks may still turn up with later plans.

A further independent tester (a model) of recovery showed that a removed node which saw the change begin, but missed its switch, still deleted its data when erased peers told it the layout.
`LayoutManager.hasMissedChange` held only if the node knew no successor. A removed node now deletes its data only if it was drained or saw the switch.
`lab/known-bugs/run.py after-removal` runs that tester's script, which failed before.

That rule also kept the copy on a node that an aborted change had added, as a tester of the operator's tools found. A stopping node now always deletes abandoned successors; the same table runs that script.
