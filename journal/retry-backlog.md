# How does a node keep its sockets empty although refused requests return?

## Problem

With clients that retry at once, [the earlier design](input-backlog.md) left a surge's queue in the sockets. Urgent requests then waited 2 s like all others, and new requests shared the backlog's delay until it had drained.

## Limits

A refusal costs about 15 µs of CPU time, and a plan about 100 in three regions together. I estimated both from the rates of refusals and verdicts on six full cores. So the rewritten request path has not made a refusal much cheaper.
At 1.7 times the capacity, reading every request once leaves about 85% of it, and reading one retry of each refused request too leaves about 70%. In `SaturatedApiTest`, where one thread is the bottleneck, those shares are 57% and nothing.
**Prompt reading, prompt first refusals and the full throughput exclude each other.**

The backlog cannot end within 3 s either: 8 s at twice the capacity leave 8 s of work, if every request returns. Only *new* requests can be served normally meanwhile.

## Design

| part | reason |
|---|---|
| The sockets' backlog counts as delay whether or not requests return, for gRPC too | Nothing overtakes a queue in a socket |
| It is measured by `FIONREAD` and Little's law | The old estimate stopped at 100 ms, and fell only when a socket was empty |
| A backlog of 2.5 s is a surge, and after 5 s shedding stops | Behind full sockets the arrivals do not show the demand. Shedding that cannot empty them only costs throughput |
| While retries fill a node's sockets, first refusals wait too, except for urgent requests | The client would only send the request again. A request is then read once in 8 s |
| That node tells its shard group (`RetryReport`, from cluster version 6) | Retries go to the *next* region, so the node whose refusals cause them may never see one |
| A connection's limit of streams doubles while refusals wait, up to 131,072 | Delayed refusals occupied all streams, and urgent requests waited in the client |
| An operator with several delayed early retries gets further ones started only if nothing waits | New requests precede the backlog. An operator within its share has none, so a wrong detection does not harm it |
| The warm-up resends plans to a node that refuses them | A surge leaves the compiler no CPU time |

Keeping a delayed retry's body, to start it later without another attempt, was not built. It needs twice the memory, and a second fair queue.

## Method

Three secure regions on two pinned EPYC cores each got `local-rush` at 120,000 operations/s for 8 s in place of 12,000, which is about 1.7 times their capacity. The outside generator retries in the next region, first at once and then with a backoff.
Latency counts from the intended send. Ranges are those of periods of 2 s. Each row is one unchecked run unless it says otherwise, with at most 1 s stolen.

| build | decided/s | accepted, p50 | urgent, p99 | attempts that could not be sent | backlog ends after |
|---|---|---|---|---|---|
| before (ffb87025) | 53,000 to 79,000 | 290 to 1,809 | not sent | 317,000 | 9 s |
| the same | 32,000 to 65,000 | 556 to 2,254 | 1,985, then not sent | 675,000 | 13 s |
| the backlog as delay; first refusals wait only on local evidence | 31,000 to 44,000 | 153 to 363 | 1,651, or not sent | 29,000 | 14 s |
| and the report, the limit of streams and the warm-up | 37,000 to 58,000 | 127 to 158 | 321 to 1,907 | 0 | 13 s |
| before, a third time; answers checked | 42,000 to 84,000 | 452 to 2,096 | not sent | 156,000 | 6 s |
| final (ee9696ca) | no result | | | | |

The final run exceeded its timeout of 270 s, while the host made the processors wait for 726 s. Whether the build had a part in that is unknown. **So the last fix below is unmeasured on real nodes, and both targets are missed in the last row with a result.**
There, 2 to 27% of the new plans were refused from 4 to 12 s after the surge, against 14 to 61% in the second row. The throughput in the surge was 47,000 against 51,000 to 68,000.
In the model, which has the final code, under 1% of the new requests are refused from 3 s after a surge, and the sockets' p99 is 103 ms. With retries after a second it is 522 ms.

The three changes of the fourth row were measured only together. The first and third rows count caps as urgent.

## What failed

- **Local evidence of retries.** Chicago is nobody's nearest region, so it saw none, and kept sending its refused requests to Dallas.
- **The controller did not lower the rate at a delay of a second.** [Its steps cancelled each other](bug-starved-nodes-refuse.md).
- **Releasing refusals whenever the group had no delay.** In the fourth row the median refusal waited only 2 s, retries refilled the sockets, and the p99 rose from 330 ms to 1,900. While a retry backlog is recent, only a node that refuses little now releases them.
