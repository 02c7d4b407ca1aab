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
| `RefusalPacer` | Delays early retries, and no first refusal | See the second round below |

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
| **go to the next region at once; only their retries are delayed** | 93% | 202 ms | 60 ms | 53 |
| the same; all their refusals are delayed (the first choice) | 96% | 192 ms | 8 s | 51 |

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

## Second round

An independent review (a model) of three checks that had been loosened:

| check | finding |
|---|---|
| `SurgeTest`'s drain bound | It had assumed that only 90% is decided. The model meets the bound for 100%, which is restored. The test also had stopped checking the first refusal of clients that retry at once; it does again |
| `delaysRefusalsBeyondTheirRate` | The old test was wrong for clients that never retry, whose refusals must be prompt. Its limit of 4,000 now applies to the repeated refusals of clients that retry at once |
| `may_refuse` in the promise check | Three of its reasons are an immediate 400, and no deadline. Only `has_passed_deadline` now excuses a 503 |

The restored test found a feedback loop. An overload that is no surge begins by refusing a queue of 2.5 s, here 129,000 requests. Their fingerprints evicted each other, so their retries were refused at once and evicted more: 413,651 repeated refusals.
Buckets of eight fingerprints leave under 4,000. Refusing that queue gradually left 24,387, and raised the accepted p99 to 1.7 s.

**Dummy amendments bought priority.** In the model, operators that attached a target and a cell at the present time to their flights got 94% of the capacity instead of half. `PriorityCheck` now reads the targets while requests are queued, and a false claim is charged to both of the operator's flows.
Its first version charged every false claim as a usual plan, which left large ones an advantage. On three real nodes with links of 30 kB/s, such an operator and an honest one had 186 and 10 plans decided before, and 90 and 71 now, in single runs. The second run also had 27 answers of 503 among 798.
`MessageContentTest` compares the classes of 15 requests in JSON and gRPC. They agreed, except that flights and amendments over gRPC had no area. Behind a real node's queue of 2 s, an urgent request overtook in both protocols, and an ordinary one in neither.

Three regions refused nothing at 3,000 operations/s of the rush, also with one paused for 80 ms each second, nor at 2,000/s of `bookings`. One run with a short warm-up on three cores refused 521 attempts in its first 10 s.

**The sockets' backlog as a signal failed again** (44ef4f55c). In a profile, reading and authenticating a request was about a third of the API's time for an accepted one, so I expected it to work with a floor of a quarter of the arrivals.
Three secure regions on two pinned cores each got 108,000 operations/s for 8 s in place of 12,000. These are single unchecked runs, with at most 0.1 stolen cores; latency counts from the intended send for a first attempt.

| signal | clients | decided/s | accepted, p50/p99 | first refusal, p50/p99 | normal after |
|---|---|---|---|---|---|
| **none** | retry at once | 46,700 | 1,594/2,801 | 2,202/2,418 | 16 s; the backlog needs about 14 |
| sockets | retry at once | 7,800 | 200/2,206 | 804/10,081 | not in 26 s |
| sockets, floor of a tenth | retry at once | 8,800 | 173/2,190 | 504/10,056 | not in 26 s |
| sockets | never retry | 21,300 | 102/492 | 54/1,390 | 1 s |

In the collapse each node refused 36,000 attempts a second with 1.2 cores, which suggests a saturated API thread and 28 µs for a delayed refusal: a backlog of 900,000 plans that each retry after 8 s sustains that rate. Twelve regions on two cores each at 140,000/s decided 39,800 a second with the signal, and had not recovered after 25 s.

Whether prompt first refusals make a real overload longer is **not established**. Twelve nodes on 11 cores at 11,000/s, with `slow-node`, were near normal 10 s after it in one run with delayed first refusals. In both runs with prompt ones, other processes took a part of those cores, and they were overloaded throughout.
Three nodes and the generator on three cores, at 27,000/s for 6 s, were normal 13 and 7 s later with prompt refusals, and 5 and 7 s later without, but hardly refused anything: the queue stayed in the sockets.

## Independent test of the second round

A tester (a model) tried to provoke a false 429 from the sockets' backlog. One insecure node on two cores got the rush at 2,000/s, which rose to 3,600/s for 8 s. In two of four runs, four clients also sent 35 bodies of 1 MB a second.
No run had a refusal or a retry. The tests of gRPC's flow control and of batches passed on three cores. A failover, a slow reader and a surge beyond the capacity were not tested.

## What remains

[A third round](input-backlog.md) made the sockets' backlog a signal after all, for clients that do not retry. The first point below holds for the others.

- The targets of 300 ms for accepted plans, 150 ms for urgent ones and 100 ms for a first refusal are missed on real nodes whose API threads saturate: requests wait about 2 s in the sockets and the client, urgent ones too unless they have their own connection.
  In the model, urgent requests miss by the queue that builds before the first reaction.
- Cancellations were urgent in the twelve-region runs, with a timeout of 1 s, which may explain their p99. They are now ordinary, which was not measured with twelve regions. A timeout of 250 ms refused urgent requests in the model.
- A surge in one small area, or a failover during a general overload, looks like early retries, and its refusals are delayed.
- A surge in a node's first 3 s of load is queued for 2.5 s. One operator's lasting excess is refused at arrival, but its accepted requests wait about 7 s.

## Details as built

These rules and values of release 0.4.0 are too detailed for the [manual](../README.md#documentation).

Requests above a rate wait in a fair queue by operator, so a backlog drains without refusals. The node is *overloaded* once its rate has held requests back for 2.5 s, or 150 ms in a surge. They then get 429 within 50 ms, or 503 if most regions are not
overloaded. Only an attempt that appears to be a retry before `Retry-After`, from any region, waits up to 8 s for its refusal. The time in the node's sockets is limited only [while refused requests do not return](input-backlog.md).

Closures, withdrawals, emergencies, amendments in the air and clearances get 16 times the share of other requests. An amendment whose targets turn out to be on the ground is charged in full.

A costly plan delays its operator's later requests by up to 0.25 s, also under a request quota, except the authority's. It delays other operators for longer only
while the measured queueing delay is above its target.
