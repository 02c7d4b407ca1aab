# Replicas diverge after a forced recovery of shards

Reports: later recovery 4
Status: fixed

In one of ten runs of the script of an independent tester (a model) of recovery, a node reported another digest than its peers after both shards were forced, and stopped serving.
That run's data is gone. Its schedule, repeated in the simulator with random load, start times and stalls, left different stores in 38 of at most 300 seeds, and stopped a replica with an exception in 7.

| cause | fix | test in `ForcedShardScheduleTest` |
|---|---|---|
| Each replica of the forced shard copied from one replica of the other shard. A page omits deferred attempts, and a node that started empty defers what only its survivor has decided. | It merges the pages of all replicas. One that stays silent for 4 s after a peer has answered is passed over. | `takesCrossingPlanThatReplicaOfOwnRegionHasDeferred` |
| A plan was copied if the partition stored its target, even if only for that target's own target. Such a plan needs no vote of the partition, so only the later pages had it. | The targets' zones decide. | `doesNotTakePlanWhoseTargetIsStoredOnlyForItsOwnTarget` |
| A plan that touched the forced shard only through a lost target was not copied. That shard then told a late replica of the other shard that the attempt was void. | The target's home partition, which its id names, copies the plan. | `lateReplicaLearnsVerdictOfAmendmentOfLostFlight` |

Each test failed before, and forces only one shard. With the first two fixes, 3 of 150 seeds still diverged: two by a void answer like that of the third row, and one whose survivor had uneven stores, which a real node rewinds and a simulated one does not.

**Cost.** A page names its sender's region. The lost range is sent once by each region, and a stopped node of another shard delays the recovery by 4 s.

**What remains.** If the lost target spanned several partitions, the others cannot know that they voted. If one of them answers a late replica first, that replica drops the plan, and the digests stop it.
The third test expects this with two partitions. Copying every plan with an unknown target would bring back the second cause (reasoned).

**Fix in 0.4.0.** The forced recovery and its tests are deleted, and an offline [salvage](salvage.md) replaces it. One process computes the history, and every replica starts from its stores.

**Test.** `SalvageShardTest.keepsCrossingPlansAndChangesThatOneShardMissed`.
