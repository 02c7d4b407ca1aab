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
