# A superseded disk gave its lost plans to another forced shard

Reports: none
Status: fixed

Found by reading. Both shards lost a crossing plan in a forced recovery. An old disk of the first shard ran meanwhile, cut off from that shard but not from the second.
In a scripted simulation, the second shard copied the plan from it, and then served with a plan that the first lacked. The manual says to stop such a node. A layout change is not needed.

**Cause.** `CrossingPlanSender` was silent once its disk knew that it was superseded, but a disk learns that only from the frames of its own shard.

**Fix.** A replica sends pages only while it votes, or hears a voter of its shard. Requiring a vote was rejected: a restarted replica may be the only one that has decided a plan.

**Test.** `CrossingPlanSenderTest`, which failed before. In the scripted simulation, which is not in the tree, neither shard then had the plan. It was not run on nodes.

**Cost.** A restarted replica that hears no voter now counts as [one that is down](bug-forced-recovery-splits-crossing-plans.md). An old process that still votes, as after a pause, is not detected.

**Fix in 0.4.0.** The forced recovery and its tests are deleted, and an offline [salvage](salvage.md) replaces it. No node copies crossing plans any more, and a disk with another history is refused as an input.

**Test.** `SalvageInputTest.refusesForkedDisk`.
