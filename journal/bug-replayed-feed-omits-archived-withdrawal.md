# After a layout change, a replayed feed omits a withdrawal of archived flights

Reports: v4 history 6, K5
Status: fixed

An independent tester (a model) withdrew three operators' flights with one plan, archived the flights, and changed the number of partitions. Two of three replays passed the withdrawal without an event.

**Cause.** A replay finds a withdrawal by an index term with the owner of its target, which a partition takes from the target or its stub. A running cluster stores a plan in each target's partitions.
A layout change took those from the target's content, which an archive has removed. So only the withdrawal's own home stored it, and that has no other partition's stubs. A restore did the same.

**Fix.** `Zones.listStorageZones` adds the home zone of each target, which its id states. The layout change, the restore and the adoption of stores use it.
Digests cover only home plans, so a node of 0.4.0 that lacks such a copy still agrees.

| alternative | why not |
|---|---|
| a term that all replays read, for a plan whose target the partition lacks | every diversion into another partition would get it |
| every partition keeps all stubs | multiplies their disk space, for good |

A store that 0.4.0 has already built without the copy gets it at the next layout change or restore.

**Test.** The tester's script shows the bug on 0.4.0, and passes now. `test_resumed_feeds_equal_the_model_across_an_archive_a_layout_change_and_a_shard_outage` replays such a withdrawal; no run of it without the fix is recorded.

**Cost.** Those copies, which the cluster had before the change.
