# Retries keep a surge's requests in the sockets

Reports: K26
Status: open for surges of over 8 s, and for the throughput

The project's measurements found it. In a surge that saturated a node's API threads, clients that resent their refused requests made every request wait about 2 s, and the overload outlasted an 8 s surge by 7 to 14 s.

**Cause.** Prompt refusals multiply the attempts, so the node left the queue in its sockets once it detected retries.

**Fix.** [retry-backlog](retry-backlog.md) has the design and its figures: the sockets are always emptied, and refusals wait instead.

**Open.** A refusal waits for at most 8 s. In a longer surge the backlog returns every 8 s and keeps growing, until reading alone saturates the API. The node then stops shedding, as before.
gRPC's library cannot raise a connection's limit of 4,096 calls, so delayed refusals can occupy them all.

**The fix fails a test of release 0.4.0,** which requires 80% of the capacity in a surge of 10 s with retries. No policy can pass both that and a p99 of 300 ms.
In its model, 45 requests arrive each ms and take 15 µs to read, and a start takes 20 µs more. An urgent request is found only by reading all before it, which leaves 57% of the capacity; at 80%, only 36 requests a ms are read.
Nor can any policy stay prompt for 60 s: each refused request returns within 8 s, so the attempts soon exceed the 67 a ms that the thread can read. These are the options in that model, with retries after 1 ms and after 1 s:

| policy | 8 s: share; urgent p99, ms | 10 s | 60 s |
|---|---|---|---|
| Stop shedding once retries are seen, as 0.4.0 did | 0.95, 0.92; 2,696, 3,175 | 0.96, 0.94; 3,421, 3,900 | 0.99; 22,000 |
| **Keep shedding** | 0.55, 0.45; 104, 523 | 0.52, 0.47; 647, 521 | 0.88, 0.85; 27,000 |
| and start as few as 2% of the arrivals, instead of 20% | 0.55, 0.42; 104, 397 | 0.49, 0.45; 529, 395 | 0.83, 0.80; 29,000 |

The second stays, because a late closure or emergency is worse than a late booking, and real nodes lose only 10 to 30%. The first is one more condition in `AdmissionPolicy.isShedding`, `!pacer.hasManyEarlyRetries()`,
which would also end the shedding for clients with a retry budget. Longer delays of refusals would pass only because the model's clients have no timeout. What would meet both targets is a read that costs under 7 µs.

The backlog of a surge cannot end within 3 s either, if every request returns: see [its limits](retry-backlog.md#limits).

**Tests.** `SaturatedApiTest.respondsPromptlyToUrgentRequestsUntilDelayedRefusalsReturn`, `SurgeTest.acceptsNewRequestsWhileTheRetriesOfASurgeDrain`, `RetryReportScheduleTest` and `ApiEventLoopsTest`. Only the benchmark covers the raised limit of streams.
`SaturatedApiTest` again has the workload of release 0.4.0, with 1% of the requests urgent, and its limit of 0.8. `losesThroughputIfRefusedRequestsReturn` and `leavesRequestsInSocketsIfRefusedRequestsReturn` expect that limit and 300 ms to fail.
