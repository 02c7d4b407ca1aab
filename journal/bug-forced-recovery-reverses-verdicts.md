# A forced recovery of several shards reverses recent verdicts

Reports: later recovery 4
Status: fixed

An independent tester (a model) of recovery found it. One shard's survivor missed a crossing plan, and the other's crashed before the checkpoint with its verdict. After both were forced, the plan was gone,
and two later plans that had depended on it had each other's verdicts.

In one of ten further runs, a node that had started empty reported another digest than its peers, and stopped serving. That is [another bug](bug-forced-recovery-diverges-replicas.md).

**Cause.** A log holds entries, not verdicts. The replay asks the other shard, which has no part, so the attempt counts as void.

**Why no fix was built.** The surviving disks are the same in three histories: the part was rejected, a lost plan of that shard excluded the crossing plan, or it was admitted. The later plans' verdicts differ between
them, so no recovery can repeat all three. Adopting the entry would only move the error to the other two. A fix would have to sync each crossing verdict on every possible survivor before any dependent answer.

**Fix in 0.4.0.** The forced recovery and its tests are deleted, and an offline [salvage](salvage.md) replaces it. It decides only what the logs prove. The crossing plan and the two that depended on it are reported as in doubt, and get no second verdict until their owners resend them.

**Test.** `SalvageShardTest.reportsChainOfCrossingPlanUnlessItIsStored`.
