# Plans that wait for a failed shard get independent plans refused

Reports: v4 limits 5, K37
Status: partly fixed

An independent tester (a model) stopped one shard, and sent 50,000 small flights that waited behind one deferred attempt in another. That node then gave 429 to flights, emergencies and closures in other zones, and stayed healthy.
The list of known bugs had a second case: once 32 MiB of plans across partitions were deferred, every further such flight into that shard got 429, whether or not it would wait.

**Cause.** A plan counted toward the gate's 50,000 waiting plans until its verdict, although `UnappliedBacklog` already bounds it from its commit on. And a plan's home could not tell whether it would wait in another partition.

**Fix.** A plan leaves that count at its commit. From cluster version 6 on, while a shard is at that level, the probe for quotas also makes a dry run in each other partition of a plan that touches it, and only a plan that would wait somewhere is refused.

**Open.** The dry runs cannot see attempts in flight, and urgent plans are exempt from them. So the old limits remain as a bound on memory: all plans across partitions at 64 MiB, and all plans at 128 MiB.

**Tests.** `LimitScheduleTest.decidesIndependentPlanBesideManySmallPendingOnes`, and the last assertion of `refusesCrossingPlansOfEveryHomeOnceTooManyWaitInOneShard`. Both failed before. The tester's script now gets 202 for all 56,000 flights, and verdicts for the independent plans.

**Cost.** At that level, a plan across partitions takes one more call within its region, and a dry run in each partition. Below it, one read of a volatile field.
