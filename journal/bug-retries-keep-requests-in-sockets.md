# Retries keep a surge's requests in the sockets

Reports: K26
Status: open for surges of over 8 s

The project's measurements found it. In a surge that saturated a node's API threads, clients that resent their refused requests made every request wait about 2 s, and the overload outlasted an 8 s surge by 7 to 14 s.

**Cause.** Prompt refusals multiply the attempts, so the node left the queue in its sockets once it detected retries.

**Fix.** [retry-backlog](retry-backlog.md) has the design and its figures: the sockets are always emptied, and refusals wait instead.

**Open.** A refusal waits for at most 8 s. In a longer surge the backlog returns every 8 s and keeps growing, until reading alone saturates the API. The node then stops shedding, as before.
gRPC's library cannot raise a connection's limit of 4,096 calls, so delayed refusals can occupy them all.

**Tests.** `SaturatedApiTest.readsPromptlyIfRefusedRequestsReturn`, `SurgeTest.acceptsNewRequestsWhileTheRetriesOfASurgeDrain`, `RetryReportScheduleTest` and `ApiEventLoopsTest`. Only the benchmark covers the raised limit of streams.
`SaturatedApiTest.keepsThroughputButNotPromptnessIfRefusedRequestsReturnForLong` expects the open part.
