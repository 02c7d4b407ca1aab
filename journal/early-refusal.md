# How does an overload end with its cause?

## Problem

On twelve machines, a surge of 10 s had not ended 39 s later, and refusals took 8 s. Part of that was a [lagging node](lagging-node.md). The rest was [admission](overload-control.md): it refused nothing for
2.5 s, delayed every client's refusals alike, let a node's own delay reach 600 ms, and treated an emergency as any flight.

## Everything that limits load

| resource | classes before | now |
|---|---|---|
| CPU time of requests | `AdmissionGate`, `AdmissionPolicy`, `FairQueue`, `RateController`, `RefusalPacer`, `RequestCost`, `TokenBucket` | the design below |
| links | `SubmissionThrottle` with a second `FairQueue`, `BacklogController` | a third rate of the same queue |
| signals | `LoadProbe`, `DelayExchange`, `GroupDelay` | unchanged |
| CPU time of long reads and checks | `ReadScheduler`, `PlanRateMeter`, `AnalysisRunner`, `TaskQueue` | unchanged: their cost is known only step by step |
| queues between threads and shards | `WorkerPool`, `WorkerLoop`, `RemoteCalls`, `QuorumProbe`, `SubmissionGate` | unchanged: bounds that admission should keep unreached |
| buffers and descriptors | `BufferBudget`, `MemoryBudget`, `SharedQuota`, `ResponseBudget`, `ExchangeBudget`, `UnreadInputMeter`, `ConnectionLimit`, `ByteBudget` | unchanged |
| stored state | `MemoryLimit`, `DiskLimit`, `DeferralLimit`, `InFlightBudget`, `UnappliedBacklog`, `QuotaCheck`, `ChangeBudget` | unchanged |

Only the first two rows are feedback loops, and only they were merged. The others bound an amount, which no rate can do.

## Design

| part | rule | reason |
|---|---|---|
| `SurgeDetector` | A delay with 1.4 times the usual arrivals is limited at once, and refused after 150 ms. Any other delay is queued for 2.5 s | A delay alone cannot tell a surge from a pause, and every sensitive controller had refused in the ordinary rush |
| `FairQueue` | An operator's urgent requests are a flow of their own, with 16 times the weight. In an overload, a flow that has waited 10 ms is refused at arrival | With a strict priority, one operator's clearances could stop all flights |
| `WriteSummary` | Urgency follows from what the body does | A header could be forged, and so could a text search, by a property in a GeoJSON route |
| `RetryDetector` | A retry is early if this node refused the same bytes within a second, or if its area has four times its usual share here | With twelve regions, a client that goes to the next region returns only with its 13th attempt |
| `RefusalPacer` | Delays early retries. Once most requests are refused, it delays all refusals of their operators | See the model below |

Sending fingerprints between regions would give proof in place of the area's share. It was not built: a retry arrives before the report.

## The roofline

A profile of a node that mostly refused gave about 25 µs for a refusal, of which admission took 1.5 and HTTP/2, TLS and TCP most of the rest. A plan cost about 150 µs in three regions together.
At three times the capacity, refusing each excess plan once leaves (150 - 75) / (150 - 25) = 60% of the capacity. So 90% with prompt refusals needs a refusal that costs under 1/21 of a plan.

## Model

`SurgeTest` has twelve nodes, a refusal at 1/64 of a plan, and three times the capacity for 10 s. The backlog can have drained by second 50 or 51.

| clients | capacity decided | accepted, p99 | first refusal, p99 | last refused new plan |
|---|---|---|---|---|
| never retry | 97% | 188 ms | 58 ms | second 16 |
| obey `Retry-After`, with backoff | 92% | 200 ms | 45 ms | 51 |
| go to the next region at once; only their retries are delayed | 93% | 202 ms | 60 ms | 53 |
| **the same; all their refusals are delayed** | 96% | 192 ms | 8 s | 51 |

No urgent request was refused. Their p99 was 207 to 261 ms, which misses the target of 150.

## Real nodes

Secure nodes on two pinned cores each, before the cheaper node, with an outside generator that retries at once in the next region. These are single runs on a busy machine, without stolen time.
Three regions got 64,000 operations/s for 8 s, about 1.7 times their capacity. Latency is from the actual send; in all these runs the median request also waited 1 to 2 s in the generator.

| design | decided/s | accepted, p50/p99 | first refusal, p50/p99 | normal after |
|---|---|---|---|---|
| before (fd3020e6, which also lacks some other changes); answers checked | 21,400 | 1,070/3,917 | 8,128/8,563 | not in the 15 s until the load ended |
| **chosen**; answers checked | 36,500 | 418/1,019 | 296/698 | 10 s |
| the sockets' backlog counts as delay (dd4be3be) | 16,500 | 244/512 | 180/421 | 28 s |
| and is reported to the peers (13dc5817) | 15,000 | 178/521 | 229/8,195 | 25 s |

The wrong guess was that a node should always empty its sockets. An event loop's tasks wait only 3 ms while it falls seconds behind its clients, so the signal was real. But refusing cost so much
that the queue stayed in the client, and throughput halved. In the first of the two runs the peers did not learn of it, so all nodes answered 503, which invites an immediate failover: 80,000 refusals a second.

Twelve regions got 96,000/s for 10 s in place of a usual 12,000/s, at 2ddb522d, unchecked:

| stolen cores | decided/s | accepted, p50/p99 | first refusal, p50/p99 | normal after |
|---|---|---|---|---|
| 0.2 | 37,400 | 229/1,168 | 195/8,282 | 22 s, the time that the backlog needs |
| 2.2 | 28,300 | 234/1,115 | 315/8,558 | 34 s |

A third run, and all three of the earlier design, gave no figures: the script timed out.

## What remains

- The targets of 300 ms for accepted plans and 100 ms for a first refusal are missed on real nodes. Urgent requests wait in the same sockets, unless they have their own connection.
  Try the sockets' signal again when a refusal is cheaper.
- Cancellations were urgent in the twelve-region runs, with a timeout of 1 s, which may explain their p99. They are now ordinary, which was not measured with twelve regions. A timeout of 250 ms refused urgent requests in the model.
- A surge in one small area, or a failover during a general overload, looks like early retries, and its refusals are delayed.
- Admission does not read a target, so any amendment whose route begins within 2 minutes counts as in the air.
- A surge in a node's first 3 s of load is queued for 2.5 s. One operator's lasting excess is refused at arrival, but its accepted requests wait about 7 s.
