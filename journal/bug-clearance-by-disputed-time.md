# A node that doubted the time cleared a flight early, and a withdrawal followed

Reports: v4 history 1
Status: fixed

An independent tester (a model) stepped the clocks of one shard's majority 400 s ahead. A node of that shard cleared another shard's flight 387 s early, and a withdrawal with `unless_started` was then admitted.
The same node answered other requests with 503, because the clocks disagreed.

**Cause.** The clearance ignored the [dispute](bug-wrong-clocks-refuse-valid-requests.md). A step above 5 minutes becomes a lag, and after 10 s `ClockLag` assumed that every stamping node had that lag.

**Fix.**

- While the time is disputed, a clearance that depends on it is 503. `replaced`, `not_admitted` and `closed` are still reported.
- A disputed lag never settles. So a partition that only the lag tells of an expiry gives a withdrawal or shift 503, even if the receiving node has no doubt.
- Another shard's service time counts like a wall clock. With *all* clocks of one shard ahead, its nodes saw no dispute: 0.4.0 then cleared both shards' flights, and refused a valid withdrawal with 400. Both are now 503.

Clearing whenever `through` covers the deadline would keep the withdrawal out. But the flight may have ended by the other time, or its take-off may have passed, so only long windows would gain.

**Limit.** If all clocks of all shards are wrong alike, no node can tell.

**Tests.** `TakeOffTest.judgesNoTakeOffByDisputedTime`, `PartitionHealthTest.expectsAttemptsWithoutLagWhileThatIsDisputed` and `ShardClocksTest`. Scripts show the first and the last case on nodes of 0.4.0.

**Cost.** The nodes that dispute the time clear nothing until the clocks are corrected, or the time is confirmed. That includes one clock that stood still during a downtime.
