# One node's deferrals refuse plans for its whole shard

Reports: the runs on limits, run 12
Status: fixed

On 12 regions of 16 shards, 55% of the national flights got 429 for 5 s while one node of their shard caught up. The cause was inferred, and the simulator shows it.

**Cause.** `DeferralLimit` assumed that all replicas defer the same plans, so each node announced its own level as its shard's. But a node that has missed votes also defers plans that its group has decided.

**Fix.** From cluster version 6 on, the nodes exchange their levels, and announce that of the majority, with the code that `DiskLimit` had. A node of 0.4.0 would take a member's level for the group's.
So before that version a node still speaks for its group, but not until it has caught up.

**Test.** `LimitScheduleTest.refusesNothingForDeferralsOfOneNode`, which failed before.

**Cost.** None without deferrals. A shard reaches a level one message later.
