# What each replica does for a plan

## Problem

Every region applies every plan, which is half of the cluster's CPU. The target was 6 µs of a follower's partitions and protocol thread, from about 16,
by taking plans from the frame's bytes into the index without objects. **It is missed, and that design was not built.** The changes below remove repeated work instead.

## Method

A driver ran `EventPublisher`, four workers and their disk stores on one thread in virtual time: twelve streams, 40,000 plans/s, a flush every 3 ms, and 2 MiB of
other writes between flushes. It has no system calls and no wake-ups, but its profile had the same shape as a real follower's. Figures are thread CPU time on a
shared Xeon at 2.1 GHz. One build varied from 14.3 to 18.2 µs, so builds ran at the same time and swapped cores every 0.3 s. Treat 2% or less as noise.
Equal inputs gave equal digests.

| fd3020e6, share of the partitions' time in the rush | % |
|---|---|
| prefetching buckets, appending and the guard | 21 |
| footprints | 19 |
| applying, mostly the store's append | 9 |
| exact checks | 8 |
| a second decoding, for `FootprintSize` | 7 |
| votes, mostly tree lookups | 7 |
| looking up bare cancellations in RocksDB | 6 |
| rows, quotas, queues, commits and the rest | 23 |

A tenth of the plans cross partitions. Among the first 100,000, those had 2.3 partitions and 11.5 areas, and the others 4.4 areas.

## Changes

| change | its own gain |
|---|---|
| `FootprintSize` runs only for a footprint with constraints or over 16 areas, for a deferred attempt, and while indexing is over 0.5 s behind | 7.1% of the profile to under 0.7% |
| An attempt carries the state of its votes, so only an arriving entry or vote searches the tree | about 2 points of the profile |
| Reservations are decoded into a reused `CellGroups`, and areas are built in place and reused | none shown in time; with the two above, 330 of 3,180 allocated bytes |
| Attempts are prefetched before their decision and their append | 12.38 to 12.17 µs, within the noise |
| Events that no request waits for are posted every 10 ms | 17 to 29 plans in a step; 10.63 to 10.48 µs without the saved wake-ups |
| The corridor rows of a footprint are prefetched | 10.48 to 10.40 µs, within the noise |
| A reservation within one bucket skips the loops | 0.7 points of the profile |

The store's cheaper lookups landed at the same time, and account for about 6 points of the results.

**Cost.** A plan that conflicts with another region's plan across partitions can wait up to 10 ms longer for the other partition's vote, and `through` can trail by as much.
The memory limit omits the footprints of attempts that wait less than 0.5 s for their indexing.

## Results

| µs of the partitions for each plan | fd3020e6 | 79472c95 |
|---|---|---|
| `rush`, 1.1 million plans, three pairs | 14.0, 14.0, 15.1 | 11.2, 10.6, 11.6 |
| `dense-conflicts`, 600,000 plans, one pair | 12.0 | 9.9 |
| `percolation`, likewise | 15.0 | 13.1 |
| `long-routes` | 18.4 | 14.5 |
| `bookings` | 12.1 | 10.7 |
| `incident` | 10.6 | 8.7 |

Stolen time was not recorded for these pairs. `bookings` allocates 8% more than before.

Three real, secure nodes without link delays took the rush at 12,000/s for 40 s, and `verify` passed. A follower's partitions used 12.1 µs for each operation, with 0.02 cores stolen.
There is no such run of the earlier commit.

## What failed

| attempt | result |
|---|---|
| Grouping cells without branches; all varints in one pass without branches; varints from whole words | 367, 351 and 463 ns for a plan, against 318 with branches |
| A cache of the operators' SHA-256 (5a48f770) | 2.3 to 2.0 points, for a table in each thread |
| The parallel collector, which has cheaper barriers | 16.4 against 16.8 µs |
| The default inlining limits | 16.4 against 16.3 µs |
| Four times as many plans in a step | only 15.7 to 14.6 µs |

## Wrong guesses, and what remains

We expected event objects to matter. `EventPublisher` takes 0.5 µs for a plan, and finding the attempt of a commit about 1% of the partitions' time, so one commit index
for each stream was not built. Cold objects did not matter much either, as the prefetches show.

About three fifths of the remaining time is footprints, buckets, the guard and exact checks, which a path without objects would still run. So such a path alone cannot reach 6 µs here.
The roofline of 2.7 µs, from a faster machine, has flat counters and no members, corridors or cores. Approaching it needs another index.
The index is unchanged at 458 bytes for each of 1.1 million plans of this rush. Not measured: a lagging node's rate, and any p99 with twelve nodes.

## Second round: the target of 9 µs is missed too

The target was 9 µs for partitions, store and replication together. The driver now warms up with a whole run, and two builds share **one core**, which repeats to 2%. On separate cores they differed by 10%.
Each row is one such pair, with 1.2 million plans of the rush unless it names another workload. Equal inputs gave equal digests in every run.

| change | its own gain, µs for each plan |
|---|---|
| Headers are read without objects, the reader stays in registers, a box's shape is computed once for each reservation, draft masks are reused, and a prefix table narrows the search for a zone's partition (b777ab1d) | partitions 11.92 to 11.57, store 3.37 to 3.00; 470 of 3,550 allocated bytes |
| Shared attempts are in a hash table and in groups of 4 ms, instead of one tree (1abe1645) | `long-routes`: partitions 18.27 to 16.96 |
| The engine gives the store a usual flight's zones in one word, so the store [does not decode it](id-runs.md#zone-hints); commits follow their batch, with a prefetch (66ef7cbe) | store 2.80 to 1.92; partitions 10.53 to 10.60 |
| A large flight's excess bytes come from its footprint | `bookings`: partitions 12.38 to 12.02 |
| The hint compares prefixes | partitions 11.26 to 11.14, within the noise |
| A copied plan gets no estimate of its footprint | not measured; one decoding less |
| Four deciding threads from three processors on, instead of one for every two | the same CPU time for each plan on twelve 4-core machines; see [a lagging node](lagging-node.md#the-rate-of-a-catch-up) |

Meanwhile the index image and the smaller index added about 8 points to the partitions' profile, so **the deciding threads cost more than before**, and the sum fell by 1 to 4%. These pairs are 9c701840 and main at the fourth change, with 0.4 s stolen in the three of the rush:

| workload | partitions | publisher | store |
|---|---|---|---|
| `rush`, three pairs | 11.6, 11.8, 11.8 to 12.5, 12.4, 12.4 | 0.89 to 0.86 | 3.4 to 2.2 |
| `long-routes` | 20.0 to 20.2 | 1.4 to 1.3 | 5.5 to 5.0 |
| `dense-conflicts` | 11.6 to 12.3 | 0.7 | 2.4 to 1.8 |
| `percolation` | 13.2 to 14.3 | 0.7 | 2.2 to 1.5 |
| `bookings` | 11.9 to 12.2 | 0.8 | 3.1 to 2.2 |
| `incident` | 9.8 to 10.6 | 0.7 | 2.4 to 1.5 |

Real nodes on twelve 4-core machines took 18 to 19 µs on their deciding threads, with requests, several million live plans and busy hosts. There footprints are 9% of the profile instead of 20%, and scans of small buckets 8% instead of 4%.

### Why the path without objects was not built

| experiment | result |
|---|---|
| A young generation of 24 MiB, which stays in the cache, and so bounds what fewer objects could save in misses | 12.88 to 12.48 |
| Prefetching further ahead of allocations | 12.79 to 12.86 |
| No strip mining; no unrolling; default inlining and traps | 11.6, 11.5 and 11.1 against 11.5, on separate cores |
| A decoder without data-dependent branches, on 100,000 distinct plans | 500 to 550 ns without the header, against 560 with it. On 16 plans, which the predictor learns, today's takes 390 |
| A whole footprint in a loop, with warm caches and no corridors | 1.2 to 1.5 µs, which alone is half of the roofline |

We expected mispredictions to be half of the decoding, and a few percent from each of twenty small edits. They are a third, and six edits gave 3% together. No function has over 2% of the profile as its own time.
About 200 small steps take 24,000 cycles, so only omitting work helps. The hint did that.

With one partition instead of four, a plan took 9.6 µs instead of 11.6, and with two 10.9. But one thread cannot decide 100,000 plans/s on real machines.

What could still be omitted: the 8% of plans between metros take about a quarter of the time, by the difference from `incident`, because each of two or three partitions registers, decodes and stores them. A bucket's lane sums could be reset to the true maximum after a scan, for at most 4%.
Shipping footprints would save about 3 µs, and double the links' bytes. Four evaluators would save the most, but give up that each region decides for itself.

### Workloads with conflicts

docs/performance.md has one run of each at 9c701840. The reports of 20 s did not recur. The worst is `bookings`, and its engine is not the cause: it takes 12 µs a plan, as the rush does.
Its burst is 60,000 more plans a second at one node, which with the other 40,000 exceeds the machine. The first burst drained in 6 s, and the second in 2 s. **It is not fixed.** `bench run` now reports the bursts as their own kind.
Four of the five runs ended before `verify` had finished.
