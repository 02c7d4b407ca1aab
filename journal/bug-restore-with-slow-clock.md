# A restore with a slow clock hides a loss

Reports: known 14, later forced 1, later forced 2, later forced 3
Status: partly fixed

The project's earlier reviews recorded this.
A lost plan's session gets no `history_lost` if it is later than the clock of the machine that ran `restore`.

**Cause.** The lost range ends at that machine's time, not at the restored cluster's first position.

**Fix.** A node that takes part in the first start computes the service time at which it was launched, and the lost range extends to it. The nodes store that position as `start-position`, pass it on, and keep the
highest of each shard. The range ends at the lowest of those. Backups inherit the longer range. This also covers an old cluster that ran on after the `restore` command.

**Test.** `lab/known-bugs/run.py restore-with-slow-clock`, which failed before.

**Retest.** An independent tester (a model) of forced recoveries and restores found three faults in the first version. Their scripts are in the same table, and failed before.

| fault | cause | fix |
|---|---|---|
| A shard that was bootstrapped while an earlier one was down gave `history_lost` to that shard's valid sessions. | It extended the range to its own launch. | Until every other shard is known to have started or has answered, the extension gets `unavailable`. |
| `/v1/cluster`, and so backups, kept the short range. | The answer was cached by layout id. | The cache also compares the lineage. |
| If nodes were switched one by one, the old majority's last plans were lost silently. | The first launch ended the range. | The last launch in a shard counts, or the end of its wait for the other shards. A node computes it once it votes, and so has the service time. |

The first of these scripts then still failed in 2 of 6 runs: a node that stopped before its periodic check had not stored its position. It now stores it before it handles another request, and 8 of 8 runs passed.

**Cost.** A node of a restored cluster polls two peers twice a second until it has voted for 20 s. A node knows only a shorter range until it has heard of the last launch (not timed). A shard that is bootstrapped alone answers `unavailable` to the ambiguous sessions.

**A node that missed the start.** A further independent tester (a model) of restores got a false `history_lost`: one answer confirmed a shard, even that of a node which had missed its first start.
A shard is now known only by its position, or if all its nodes answer that it has not started, after the lowest position was known. That holds for the node's own shard too.
`backup/unstarted_node_confirms_false_history_lost.py` failed before. Sessions in the extension now get `unavailable` for longer: while a node of an unstarted shard is down, or, if all founders
of a shard stopped before they stored its position, until the next layout change. Nodes poll their peers meanwhile.

**The files of a stopped cluster.** Found by reading: the list in docs/maintenance.md lacked `start-position`. On three nodes, `backup --data-root` without these files kept the short range, and the next restore answered
a lost plan's session with 200; with them it answered `history_lost`. The list now has the file. The command does not require it, because a cluster that an earlier release restored has none. No automated test covers the list.

**A node that joined just after the founder.** `test_backup_inherits_the_lost_range_that_the_first_start_extended` once got 200 for a lost plan's session, 130 ms after the node began to serve. By its log, another node had founded the group a moment earlier,
so this one had no position until its next poll. With one shard, nothing marked the extension as unknown. A node that runs for the first time and is no founder now answers `unavailable` for sessions from before its launch, until it has a position or its 20 s of polls have ended.
`RestoredStartTest` covers that. The system test repeats its request after exactly that answer, and still fails on a 200.
An independent tester (a model) made 98 staggered first starts, 31 of them with a kill. The lost session never got 200. The new answer occurred in 11 of the 67 without a kill, for at most 0.4 s.

**A bootstrap without some member.** Found by reading: only the founder then had the position, and if it crashed at once, the others accepted a lost session after 20 s of polls. A majority of restored members that know of no start
now confirms a time too, so each has the position before the bootstrap. A node that still votes without it stores its first launch, and answers `unavailable` for earlier sessions until it learns the position. `RestoredStartTest` failed without either; no real cluster ran the case.

**Still open.** If the bootstrap precedes that confirmation, and the founder never returns, a backup or a node that a layout change adds has only the restore's own range.
The stored launch cannot replace the position: plans may lie below it, and a salvage takes a plan in a lost range for a fork. The position of the first plan could, but reading it was not built. `RestoredStartTest` expects the bug.
