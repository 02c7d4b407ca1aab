# Plans that wait for a failed shard get independent plans refused

Reports: v4 limits 5, K37
Status: fixed

An independent tester (a model) stopped one shard, and sent 50,000 small flights that waited behind one deferred attempt in another. That node then gave 429 to flights, emergencies and closures in other zones, and stayed healthy.
The list of known bugs had a second case: once 32 MiB of plans across partitions were deferred, every further such flight into that shard got 429, whether or not it would wait.

**Cause.** A plan counted toward the gate's 50,000 waiting plans until its verdict, although `UnappliedBacklog` already bounds it from its commit on. And a plan's home could not tell whether it would wait in another partition.

**Fix.** A plan leaves that count at its commit. From cluster version 6 on, while a shard is at that level, the probe for quotas also makes a dry run in each other partition of a plan that touches it, and only a plan that would wait somewhere is refused.

**Tests.** `LimitScheduleTest.decidesIndependentPlanBesideManySmallPendingOnes`, and the last assertion of `refusesCrossingPlansOfEveryHomeOnceTooManyWaitInOneShard`. Both failed before. The tester's script now gets 202 for all 56,000 flights, and verdicts for the independent plans.

**Cost.** At that level, a plan across partitions takes one more call within its region, and a dry run in each partition. Below it, one read of a volatile field.

## The remaining limits

A burst passes the gate before its first plan is deferred, and a deferred plan takes twice its size. So 64 MiB of dependent plans within a second filled the limit of 128 MiB on all unapplied plans, and the shard refused everything until the other one returned.
A dry run that merely needed a second slice counted as waiting, which refused large independent plans. And a listing ended at the attempt after 2 MiB of deferred plans, whatever that was.

**Fix.** The entries above the append position always have 32 MiB. `Engine.forecastDeferral` replaces the dry run: it knows the tiles of the deferred attempts, and evaluates only that part of a large plan.

| deferred in a partition | refused |
|---|---|
| 32 MiB | flights that would wait |
| 64 MiB | also flights that share a tile or a corridor network with a deferred attempt. No dry run sees the other plans in flight, so only this stops the growth |
| 128 MiB | also urgent plans and cancellations that would wait. Before, those had no reserve |
| 192 MiB across partitions; 320 MiB | all plans across partitions; all plans. One burst cannot reach the second |

`DeferredOverlap` keeps a summary of each attempt and its targets, and decodes only those that match a listing's operator, label, or zones and slots.

**Tests.** `LimitScheduleTest.decidesIndependentPlansAfterBurstOfDependentOnes` and `acknowledgesDependentEmergencyAndListsOtherPlansAtLimitOfDeferredPlans`, and the forecasts in `DeferralTest`.

**Cost.** At worst a partition holds 384 MiB of such plans, and not 288. A deferral builds the attempt's footprint once more.

**Limits that stay.**

- A feed stands still while a shard has no majority. It is one sequence in position order over all shards, so passing a silent shard would leave a gap. Withdrawals and closures come early.
- A listing still ends once 2 MiB of deferred plans match its summary's fields without matching it, as in other cells of its zone.
- The forecast omits the tiles of a deferred attempt's targets, which are on disk. A large plan that waits only for their release is accepted once for each such tile.
