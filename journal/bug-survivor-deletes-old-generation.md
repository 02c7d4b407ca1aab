# A survivor that missed a layout change deletes the last copy

Reports: recovery retest 3, last 1, later ops 1, layout retest 2, layout retest 3
Status: fixed

An independent tester (a model) of the recovery fixes found it. One node missed a layout change, and the other disks were then lost. The erased nodes knew the new layout from their
cluster directories, which bug-deleted-generation-starts-again.md introduced. The survivor learned it from them, and deleted its generation.

A node took a completed change as proof that the successor has the history. It now deletes a predecessor only once its own stores of the current generation are synced through the switch.
A node that was removed in its absence keeps its data.

`LayoutFaultClusterTest.nodeThatMissedChangeKeepsOldDataUntilItHasNewCopy` shows it. A returning node now needs disk space for both generations, like any other.

The data stayed, but `--force-recovery` did not return to an earlier generation, so the cluster waited.

A further independent tester (a model) of recovery showed that a removed node which saw the change begin, but missed its switch, still deleted its data when erased peers told it the layout.
`LayoutManager.hasMissedChange` held only if the node knew no successor. A removed node now deletes its data only if it was drained or saw the switch.
`lab/known-bugs/run.py after-removal` runs that tester's script, which failed before.

That rule also kept the copy on a node that an aborted change had added, as a tester of the operator's tools found. A stopping node now always deletes abandoned successors; the same table runs that script.

**Rollback.** A node now keeps the layout of its latest history in `data-layout/`. With `--force-recovery` it returns to that layout once every node of the later ones has answered that it has no later history.
A rollback count in the layouts outranks the generation, so the other nodes follow. The data of a lost generation is renamed and never deleted, also on a disk that turns up later.
If the survivor's history contains the handover, the successor starts again and copies it. A node that leaves deletes its data only if a peer reports the successor's history.

`lab/known-bugs/run.py with-rollback` runs the tester's script and two more cases; they failed before.

**Losses in the rollback.** An independent tester (a model), area layout, found two sequences that had waited before and now lost plans that a survivor held.
A survivor's successor log had acknowledged plans while its stores lacked the handover, and the rollback renamed that log. And of two survivors, the first to load its old data formed a forced majority with the empty nodes.

Both have one cause: the rollback did not account for every disk. Each node now reports the highest generation of which it may hold a plan, by its logs and directories.
`StoredHistory.isRollbackSafe` requires answers from all nodes of both layouts, no later data, at most one survivor in each shard, and a single change between the layouts.
The last condition also rules out skipped generations, which `lostIds` omitted. `StoredHistoryTest` covers each condition. The same table runs the tester's two scripts, which failed before;
`rollback_drops_successor_log.py` accepts a wait, and showed the loss in one of four runs.

A tester (a model) of that fix found that a survivor still rolled back while its peers knew a second change, whose added node held the plans. An answer with later layouts now prevents the rollback.
`rollback_ignores_later_layout.py` is that tester's script.

**Cost.** The layouts and the peers' summaries have new fields. A node that leaves can take 3 s longer to exit, and keeps its data if no peer answers.

**Open.** If another shard still has the later generation, a rollback would discard its acknowledged plans, so the survivor's shard waits. Converting the survivor's store to the later layout was not tried.
`layout/survivor_of_one_shard_waits.py` shows it.

The cluster also waits wherever a condition of the rollback fails. `layout/survivor_resumes_earlier_layout.py` has a case for each.
Keeping the successor's log through a rollback, and passing the survivors to the reloaded replica, were not tried.

**Fix in 0.4.0.** The forced recovery and its tests are deleted, and an offline [salvage](salvage.md) replaces it. It reads the stores and logs of any generation, so none of the cases above waits.

**Test.** `SalvageLayoutTest.keepsPlansOfSurvivorsThatMissedChanges` and `keepsPlansOfSurvivorThatStoppedInHandover`.
