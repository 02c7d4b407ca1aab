# A busy shard refuses closures and emergencies

Reports: lead L2
Status: fixed

A reviewer (a model) read that a sharded node refused every plan while its group's delay exceeded 400 ms. The manual exempts closures, cancellations and emergencies.

**Cause.** That limit, unlike the share of crossing plans, never looked at the plan.

**Fix.** From cluster version 6 on, [credits](shard-credits.md) replace it. Urgent plans have a reserve, and wait in front of the others. Before that version, the limit exempts them.

**Test.** `OverloadedShardTest.decidesCancellationsOfShardThatItsOwnFlightsOverload`, for both versions.

**Cost.** A plan that would be refused is decoded first.
