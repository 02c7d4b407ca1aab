# Crossing plans keep going to a node that lacks one of their shards

Reports: the simulator's [lasting faults](lasting-faults.md), seeds 87003121 and 87007210 at 63b99c83
Status: fixed

A node that reached a majority of every shard answered each plan across three shards with 503, "the plan touches shard 1, which is unreachable or has no majority",
for as long as a partial partition lasted. The other regions decided such plans.

**Cause.** The node passed each plan to its region's node of the plan's home shard. That one was healthy in its own group, but reached no running node of the third shard.
`RemoteCalls` tried another region only if a node was silent or unhealthy.

**Fix.** After that refusal, a caller that has itself confirmed the named shard tries the home shard's other nodes, until all usable ones have refused.
It recognizes the refusal by its message, so that the wire format stays the same.

**Test.** `PartialPartitionScheduleTest.failsOverFromHomeNodeThatLacksAnotherShardOfPlan`. It was not tried on real nodes.

**Cost.** If two shards are disconnected in all regions, a third shard's 503 takes a round trip to each region.
A caller that has not used the named shard for 10 s starts to probe it at the first refusal, so that attempt still gets 503.
