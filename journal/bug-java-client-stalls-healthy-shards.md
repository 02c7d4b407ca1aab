# The Java client's backlog delays healthy shards and abandons healthy nodes

Reports: v5 clients 4, v5 clients 8, v7 clients 1
Status: fixed

An independent tester (a model) found two effects of the client's queue of 256 submissions:

- While one shard had no majority, its plans kept all permits, and those of a healthy shard waited for a median of 23 s.
- Under a quota, a plan that had spent most of its timeout in that queue timed out at a healthy node. The client then avoided the node for 10 s, and
  filed 280 of 700 plans in other regions.

**Fix.** Each shard has its own queue, and a second one for emergencies, amendments and closures (`InFlightLimiter`). Releasing the permit during the
delay after a 503 was rejected: the number of unfinished plans would have no limit. The end of a call's timeout no longer counts against a node that has
answered any request or probe in the last second.

**Tests.** `ClientOutcomeTest` (`stalledPlansDelayNeitherOtherShardNorEmergency`, `keepsNodeThatAnswersProbesWhenTimeoutEnds`). The tester's scripts
show both on 0.4.0.

**Cost.** A client can have 512 submissions in flight for each shard. `submitPlanAsync` computes the plan's id in the caller's thread, since that
selects the queue. A single thread that calls it still blocks at a failed shard's plan.

## Plans that cross shards

A later tester (a model) showed that the home shard is the wrong key. A crossing plan whose home is healthy gets 503 at once, and kept that shard's permit for 30 s of retries. At 100 such plans a second, independent plans took 25 s. They also used up its retry budget, and made the client avoid its nodes.

**Fix.** Queues and budgets belong to the set of shards that a write needs (`WriteRoute`). After such a write's 503, the client avoids the node only if a health probe fails too.
The client cannot know the shards of a replaced plan, so replacements share one further queue for each home shard. A further tester (v8 users 6) filled it with 40 amendments of crossing flights a second, and the others then took 23 s. So a replacement now keeps its permit for at most a second.
Only over 256 failing ones a second still delay the others, and up to 256 for each second of the timeout can be unfinished (`SubmissionLimitsTest.sendsAmendmentWhileEarlierOneWaitsForOtherShard`).

**Test.** `ClientOutcomeTest.refusedCrossingPlansLeaveTheirHomeShardItsQueueAndNode`.

**Cost.** The limit of 256 applies to each set, so a client with many shards can have more in flight. With several shards it lists each plan's zones.
