# A node that has not used a failed shard answers 504

Reports: v7 record 1
Status: fixed

An independent tester (a model) killed a shard. A node of another shard that had sent it nothing for 10 s answered a plan for it with 504 instead of 503, although no process could have received the plan.

**Cause.** `ShardDirectory` forgets an unused node, and presumes that a new one runs. So `RemoteCalls` sent a copy of the plan, whose outcome was then unknown.

**Fix.** A write without an open copy waits for its node's first answer, as a crossing plan does before it is stamped. A call that has sent no copy fails with 503.
Keeping failed nodes in the directory was rejected: it misses a shard that fails while it is unused.

**Cost.** The first passed-on write after 10 s without that shard takes one more round trip inside the region.

**Tests.** `ShardFailoverTest.refusesPlanForFailedShardThatNodeHasNotUsedRecently`. `endsRequestInFlightOnceItsShardIsUnreachable` now uses the shard before the crash, so that its request is in flight.
The tester's script got six 504s before the fix, and six 503s after it. In one further run with the fix, at a load average near 300, a first plan of the healthy cluster failed; its answer was not recorded.
