# Large plans and one operator's bursts

## Problem

The profile `bookings` at 40,000/s should have a p99 of 105 ms and no refusal. With 12 secure nodes on one host, which withheld 2 to 5 of its
32 cores, it had a p50 of 200 ms from the first second, 94,738 answers 429, and 12,317 attempts without an answer within the client's 12 s.

That run's history was not examined. The causes below come from the code, from the model in `AdmissionPolicyTest` (simulated time), and from
three secure regions on a busy machine, without the AOT cache (seed 7, one run each). Those runs had no unanswered attempt.

## Refusals came after the client's timeout

A request may wait 8 s in the fair queue. When the node then became overloaded, a burst's whole backlog moved to the refusal pacer, which
allowed each request another 8 s. The pacer's deadline now counts from the request's arrival, and the earliest deadline is sent first.

| slowest 429 | before | after |
|---|---|---|
| model: a burst, then an overload | 10.7 s | at most 8.025 s |
| three regions overloaded with 40,000/s on 10 shared cores, at the client | 11.2 s | 9.7 s |

`wait_ms` still counts from admission. A request that queues for 8 s and then waits over 4 s for its verdict exceeds such a timeout.

## Bursts were refused by nodes with idle time

A burst has 60,000 plans with an estimated cost of 0.8, so it needs an operator rate above 5,300 to start within the queue's timeout. The rate
started at 5,000, rose only below 55% utilization, and fell to 2,000 above 70%. Most of that utilization is the peers' plans.

The model has three such bursts, 180,000 plans in all. The columns are the thread's utilization without them, and the cells count refusals.

| option | 45% | 55% | 65% | 75% | 85% | 90% |
|---|---|---|---|---|---|---|
| thresholds of 55% and 70% | 10,329 | 47,981 | 111,447 | 111,447 | 111,447 | 111,447 |
| `MIN_OPERATOR_RATE` of 6,000 | not run | 0 | 0 | 0 | 0 | 96,102 |
| **thresholds of 80% and 95% below a rate of 7,000** | 0 | 0 | 0 | 28,193 | 95,929 | 111,447 |

The higher minimum refuses least, but ignores the queueing delay: the other operators' p99 wait rose to 7 ms at 85% and to 127 ms at 90%.
With the chosen option it stays below 0.4 ms, because a delay above 5 ms still lowers the rate. So a host that lacks CPU still refuses bursts.
This change was measured only in the model.

## Wrong guesses

At 20,000/s with bursts of 30,000, the three regions refused nothing, even before both changes. At 40,000/s they were overloaded from the first
second, and every 429 came from the fair queue.

| guess | finding |
|---|---|
| Operator quotas, the request memory budget or the worker pool refuse | No refusal named one of them |
| The charge for unparsed bodies throttles recurring bookings | By calculation, a body of 114 kB, about the largest, holds 226 of its operator's 500 tokens. A request waits only behind three of them that are being parsed |
| Two workers are too few | They had under 1% of the CPU samples |
| The store's indexing dominates | 6% of the samples. API threads had 44% and partitions 41%, and no method had over 3% of its own |

## Open

- The p50 of 200 ms is not explained. At 20,000/s the first four seconds had a p50 of 400 to 800 ms, and the next ones about 55 ms. At 40,000/s
  the JIT compiler had the busiest threads. The warm-up does not use this profile, and adding it was not tried.
- In the overload, young collections paused for 50 to 160 ms, against 6 to 35 ms afterwards.
- Queued requests and delayed refusals hold their HTTP/2 streams, of which a connection has 4,096. The load generator shares connections among operators,
  and in the overload it often found no free stream or window for 2 s. A higher limit was not tried: it also raises the memory that one connection can hold.

## The store's index

Each zone of a flight was indexed on every day from its first reservation to its last. So a recurring booking visited its keys once for each leg and day, and a plan of 10,000 scattered cells
with one more reservation a month later would have had 300,000 keys. A zone now gets the days of its own reservations. Under `bookings`, visiting those keys fell from 12.6% to 8.7% of the
store's thread, but the extraction as a whole did not get cheaper. The gain is the bound.

Indexing a plan in the engine is still not sliced. A route or a recurring booking of 10,000 triples takes 0.25 to 0.65 ms, and a freeze of 10,000 adjacent cells with 256 cancellations 0.6 to 1.1 ms.
Only scattered cells take longer: 5 to 6 ms for a flight and 8 to 10 ms for a freeze, divided among the partitions. Slicing would let a higher plan into a bucket before a lower one.

## The index's growth

With twelve nodes, the others' p99 was 92 to 97 ms between bursts and up to 150 while one drained. We first suspected long steps of the engine. But with one engine for all partitions,
only 27 to 47 of 30,000 steps took over 2 ms, and none over 8. In `incident` 2 to 5 did, and none took over 3.2 ms.

The profile's index is over twice the rush's, because a recurring booking is alone in most of its buckets. So a node outgrows the heap that it touched at its start within about 15 s.
In one run, the pause that expanded the heap took 40 ms instead of 7 to 14. That is a suspect, not a shown cause, and the changes below were measured only in the engine.

| index bytes for each plan, among 1.2 million | `bookings` | `rush` |
|---|---|---|
| before | 914 | 393 |
| bucket tables double at a load of 58 to 73%, not 40 to 71% | 819 | |
| and a first run of four words, not eight | 767 | 376 |

Appends and their prefetches stayed at 28% of the engine's time in `bookings`, and went from 23% to 21% in the rush. Keeping a single entry in its bucket's row would save the run altogether; it was not built.

## A burst does not get the idle time

One operator's 60,000 plans in a second were started as fast as the receiving node's threads had idle time. With four deciding threads that was more than twelve nodes on one machine could apply.
Beside other operators, the rate now stays at 8,500 until the demand has lasted 2 s. Each row is one unchecked run of `bookings` at 40,000/s; [the collector's options](marking-cycles.md) also changed between them.

| operator rate | p99 of four other regions, ms | the burst's slowest second, ms | refused attempts |
|---|---|---|---|
| follows the idle time | 161 to 392 | 2,769 | 11,891 |
| **fixed for a burst** (a prototype that told bursts by a 9.5 s timer) | 106 to 127 | 4,920 | 0 |

**Both changes (4cc59616) were reverted.** With them, `QuotaScheduleTest` failed: after a restart, a node that one operator had filled to its quota refused even a cancellation.
We infer that the rebuilt index was larger than the one before the restart, but did not find where.
