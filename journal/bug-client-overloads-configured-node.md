# Java clients send a failed shard's requests to their configured nodes

Reports: K34
Status: fixed

A [run on separate machines](separate-machines.md) showed it with the generator. When all nodes of a shard failed, each round of each request ended at the configured addresses. Clients that share one address thus loaded one healthy node,
whose 503 also made them avoid it for its own shard. The failing requests used up the one retry budget, too.

**Fix.** Those addresses help only a client that cannot reach the shard's own nodes. One request in 5 s finds that out (`FallbackLimiter`), which is the rate of the client's refreshes of the layout. If it gets a final answer, all requests may follow.
Each shard has its own retry budget.

| rejected | reason |
|---|---|
| Spread the requests over all shards | It keeps the useless work, and the configured address can be the only reachable one |
| Charge them to the retry budget | Each client may retry ten times a second, so many small clients stay unbounded |

**Tests.** `ClientOutcomeTest`: `sendsFewRequestsOfFailedShardToConfiguredNodeOfOtherShard`, `retriesWhileOtherShardHasUsedUpItsBudget` and `sendsAllRequestsThroughConfiguredNodeIfOnlyThatReachesTheShard`. They use mock nodes.

**Cost.** If the one request fails although the fallback works, the shard's requests wait 5 s more. A client that depends on the fallback has no such limit.
