# A node that falls behind

## Problem

On twelve 4-core machines, two nodes fell behind without a fault and stayed behind until the load ended. Three regions on one machine reproduce it, if plans cross
partitions (`long-routes`) and one node is stopped for 90 ms in every 100 ms, for 12 s.

1. Votes between the node's partitions shared one FIFO with the stream events, so each took as long as the lag.
2. Timers that were made for a failed shard took the waiting attempts for stuck. They deferred them, requested their votes and copied their verdicts.
3. The requests arrived after the decisions, so each read a late plan with a RocksDB iterator, in 27 µs. The queue grew.

## Design

`WorkerInbox` has three queues, of which only the stream queue grows with the lag. It is deterministic, so the simulator runs it too. Timers act only on attempts that
every partition of the node has indexed. "Defer only what depends on another shard" was rejected: the dependency can pass through a local partition, and long
evaluations are deferred too.

| work that grew with the lag | now |
|---|---|
| local votes waited in the backlog, and were dropped above 20,000 messages | their own lossless queue (Q) |
| requests, answers, pings and chunks waited there; every chunk arrived obsolete | a control queue (C). Other shards' pushed votes stay beside their entries, because early ones are ignored |
| up to 12,800 vote requests a second from each partition | a local vote is requested only from a partition that has passed the attempt (R) |
| deferrals, their outcome requests to peers, and verdict copies | measured from the node's lowest indexed position (D) |
| one thread ran ahead, and held its shared attempts in memory | at most 500 ms of skew (S). The prototype's 100 ms would pass one partition's ordinary queue on to the others' clients |
| a chain of votes advanced one link for each 12 new batches | a step with local votes takes no backlogged events (H) |
| each step scanned all votes that preceded their entry | a heap for each stream |
| each 20 ms, a scan of all shared attempts | at most 4,096 |
| an iterator for each late plan | a point lookup |
| **unchanged:** a checkpoint copies all deferred attempts, and a start scans all late plans | lag no longer creates them; a shard's outage does |
| **unchanged:** after one partition copies plans, its siblings request each outcome | once for each copied plan |
| **unchanged:** `EventPublisher` scans its unprocessed large entries every 50 ms | bounded by its million events |

## Each change by itself

`LaggingNodeTest` slows a simulated node for 6 s, at 400 crossing plans a second. Each row removes one change. Counts are for four threads, 3 s after the slow phase.

| without | healthy after, 1; 4 threads | deferred | requests | copied | failing cases of 7 |
|---|---|---|---|---|---|
| nothing | 1.6; 0.3 s | 0 | 0 | 0 | 0 |
| Q | not in 3 s | 389 | 13,049 | 12,370 | 7 |
| R | 2.3 s; not in 3 s | 9 | 23,815 | 0 | 5 |
| D | 1.6; 0.5 s | 0 | 940 | 6,324 | 4 |
| C | 1.6; 0.3 s | 0 | 0 | 0 | 1: two shards had 1,784 requests instead of 613, but recovered 0.4 s sooner |
| H | 1.6; 0.3 s | 0 | 0 | 0 | 0: two shards copied 1,703 plans instead of 805 |
| S | 1.6; 0.3 s | 0 | 0 | 0 | 0: two shards copied 1,230 |
| all six | not in 3 s | 5,322 | 122,231 | 3,066 | 7 |

So Q, R and D are the fix. I expected H to matter for chains, and it did not at a length of 12. The cost model has no memory or scans, so it cannot show the gain of S,
the heap, the bounded scan or the point lookup. Those were not measured separately.

## Results

The reproduction at 30,000 plans/s for 40 s, with secure nodes of 4 cores each on a 32-core AMD EPYC, in alternating runs. Every answer was checked, and 1.6% were exclusions.
The rate is from the node's own counts, between the fault's end and its recovery or the load's end. *Wait* is the CPU seconds that the host withheld in the whole run.

| commit | applied/s | serves again | refusals | p50, p99 of all plans | p99 of the other regions | wait |
|---|---|---|---|---|---|---|
| 9e396532 | 22,000 | not under load | 309,072 | 66; 11,175 | 556 | 3 |
| 55c1bc18 | 73,000 | 6 s | 112,135 | 69; 11,370 | 569 | 14 |
| 9e396532 | 10,400 | not under load | 323,956 | 77; 11,260 | 1,135 | 31 |
| 55c1bc18 | 90,000 | 5 s | 114,235 | 67; 10,919 | 379 | 55 |
| 9e396532 | 19,300 | not under load | 489,208 | 89; 11,080 | 3,800 | 16 |
| 55c1bc18 | 80,000 | 5 s | 91,908 | 65; 11,657 | 573 | 1 |

The target of 10 s is met. **That of three times the rush's rate, 112,000 plans/s, is not,** on this workload in which most plans cross partitions. The rush was not measured.
The overall p99 did not improve, probably because it is that of the requests that the slow node holds during the fault.

In one profile of a 2-core node, the deciding thread took about 2.1 samples for 1,000 plans of backlog, and 3.1 for live ones. Indexing was 41% of the catch-up, and votes about 13%.

## What failed

- The simulator's random slow node first lasted as long as the other lasting faults. A node that is slower than its load cannot serve, so the fault now ends by itself, like a stall.
- A simulated step is charged at its start, and one outlasted the slow phase and the progress timeout (seed 3266). A step now costs at most 2 s.

## The workload

The rush hid the fault, because almost none of its plans crossed partitions. Now 8% of its operations fly between two metros through a national corridor network, and a quarter
of the other origins follow a peak that visits all hubs once in a run or a minute. Each hub keeps its overall share, so the capacities still fit. `local-rush` is the former rush.

## Votes of other shards

`LaggingNodeTest.catchesUpWithPlansThatCrossShards` began to fail with 2080cd7c, which changed only the timing of frames. It had passed by its seed: the other seeds of 1 to 7 failed too, or copied half of all plans, which the test excused.
Two faults remained from the first fix. A pushed vote entered the stream queue only when the slow network worker had decoded it, so behind seconds of later events. And its request was timed by the wall clock.

| change | requests; copied plans, of 3,600, in seeds 1 to 7 |
|---|---|
| before | 24 to 1,589; up to 1,640 |
| a vote is late by the posting time of the events | 158 to 1,724; up to 1,654 |
| **and it has its own queue, which follows the events by position** | 0, once 19; 0 |

The test now counts copies as extra work.

## The rate of a catch-up

Three insecure nodes of b16ddf8f took 30,000 operations/s from `bench compare`. One had 4 cores of its own, and was stopped for 90 ms in every 100 ms, for 12 s. Each row is one run, whose answers were not checked.

| workload | deciding threads | applied/s | serves again | their cores meanwhile | stolen cores of the machine |
|---|---|---|---|---|---|
| `rush` | 4 | 114,000 | 2.7 s | 1.0 | 0.1 |
| `rush` | 2 | about 115,000 | 2.5 s | 1.1 | 0.8 |
| `long-routes` | 4 | 102,000 | 4.4 s | 1.2 | 0.2 |

The rush just meets the target of 112,000. We expected more threads to help, but they wait for entries: the rate starts near 50,000 and ends above 200,000, which suggests the pacing of the log's fetch. That was not examined.
A first set of four runs was invalid, because other processes took the peers' cores. It showed 35,000 to 75,000 plans/s.
