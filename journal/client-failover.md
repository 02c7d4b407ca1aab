# How does the Java client leave a failed region?

It waited 5 s for a silent node, and as long for each silent neighbour. All of a region's clients then moved to the same neighbour.

| option | assessment |
|---|---|
| An attempt timeout of 1 s | Not built. It would abandon every long read, queued burst and slow link |
| Send each slow request to a second node too | Not built. Every replica applies both attempts, just when the cluster is slow |
| **Probe the health after 300 ms. Leave after 500 ms of silence, but only if another node answers a probe** | The second condition shows that the fault is not the client's own link or pause, and skips neighbours that failed too |

A request leaves early at most twice, because a large upload can block its connection's probes. Among the four nearest regions that answer, it takes the lowest product of latency and requests in flight,
so no node has to report its load. A failed node is used again only after a healthy probe. The [retry budget](client-multiplexing.md) is unchanged.

With `bench overload --regions 5 --failed-regions 2 --rate 500` on three cores, in one verified run, a failed region's Java client had a p50 of 78 ms and a p99 of 1,088 ms over the 10 s of the failure.
The other regions' p99 was 162 ms. With one of three regions at 1,000/s, the two p99 were 995 and 138 ms.

With twelve regions at 40,000/s on one 32-core machine, in single unverified runs, that client had a p99 of 913 ms while Dallas hung, and 1,032 ms while five regions did. The other regions' plans had 1,040 and 200 ms.
That client sends only 100 plans a second, and the rest of a failed region's load does not move, so the spreading is still tested only by `EndpointSelectorTest`.

## Details as built

These rules and values of release 0.4.0 are too detailed for the [manual](../README.md#documentation).

| `ClientConfig` | Default | Meaning |
|---|---|---|
| `withToken` | None | Called for each request, so it can renew the token. Never sent over `http://` |
| `withTimeouts` | 30 s, 5 s | The limit for a request with its retries, and for one attempt. An attempt at a node whose health check passes may take 10 s |
| `withMaxInFlightCount` | 256 | The unfinished submissions at which `submitPlanAsync` blocks. At the timeout it throws `OVERLOADED` |
| `withConsistency` | `DEFAULT` | Dry runs and reads by id, reference or operator are `LATEST`; others are local |

A request goes to its shard's node in the home region, or to one that this node [names while it is busy](../docs/scaling.md#busy-and-slow-nodes). After 503, 504 or a second in which the node is silent, it goes to the least loaded nearby region. After 429 it waits
and tries the same node. All requests share a retry budget, so retries cannot multiply an overload. Resending never books a plan twice.

A failed request throws `RequestException`. With the code `OUTCOME_UNKNOWN` the plan may be saved, so submit it again. With any other
code, this call did not save it. An error of a gateway counts as a refusal only if it is 401, 403, 413 or 429. The status `PENDING` means that the plan is saved, but the timeout ended before its verdict.
`submitFlight` throws `OUTCOME_UNKNOWN` instead, because the pending delay may not be the last.

`openFeed(savedId)` follows the [feed](../docs/api.md#feed), and resumes on another node with a fresh token if the stream breaks.
It omits repeated early events, and fails if the nodes stay silent, or keep ending the stream, for the length of the timeout.
To read another client's plans, pass its `getSession().getToken()` to `getSession().advanceToken`.

Requests and answers are dictionaries, which `skyway.schema` types. The methods are Java's in snake case, and `read_json` makes any other read. A client is thread-safe.
It uses only its `endpoints`, in their order, and leaves a silent one after `attempt_timeout_seconds` (5). `SkywayError` means not saved, except for its subclasses `OutcomeUnknownError` and
`InactivePlanError`. The feed can repeat an [early event](../docs/api.md#feed).
