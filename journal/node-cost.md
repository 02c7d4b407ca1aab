# The cost of a plan on the whole node

## Problem

Twelve nodes on one 32-core host, at 40,000 operations/s, used these cores.

| | deciding threads | store | protocol | API |
|---|---|---|---|---|
| cd7baca | 5.4 | 0.5 | 3.2 | 4.3 |
| with partitions, deferrals, quotas, rule version 2 and the store's indexes | 7.5 | 1.3 to 2.1 | 3.1 | 5.4 |

Every node applies every plan, so 1 µs for each plan is 0.45 core. The goal was 10 cores in all. **It is missed by far**: the changes below take
about a tenth from the deciding threads and from the store. They were not measured with twelve nodes.

## Method

One node takes 30,000 operations/s of the rush, without TLS or a warm-up. Three others follow it, 50 ms away, and each runs another build or option. So the variants
apply the same plans at the same moment. The followers got no requests. Figures are thread CPU time over 10 s, after 19 to 27 s of load.

Other builds kept the machine busy, and one build took 10.6 to 16.9 µs in different runs. Only nodes of one run are compared, and each figure is one run.
We did not run two equal followers, so treat differences of 3% or less as noise. Two runs in which the cluster fell behind are omitted.

## Roofline

Counts are for each operation on a follower. The floors are estimates, from 100 ns for a cache miss, ten misses overlapping where a batch is prefetched.
We read no hardware counters.

| resource | count | floor, µs | measured |
|---|---|---|---|
| cache misses in the index: 4.4 areas with a row, a run's end and sometimes counters; the id; the plan's row | about 20, estimated | 0.2 overlapped, 2 in turn | prefetch and append: 18% of the deciding threads |
| cache misses on the plan's objects, at its entry, commit and evaluation, which are tens of milliseconds apart | about 20, estimated | 0.2 overlapped, 2 in turn | receiving events: 15% |
| decoding 119 bytes with 27 cells, once to decide and once for the store's indexes | about 70 varints, twice | 0.3 | footprints: 12 to 14%; a fifth of the store |
| the guard, and exact checks where it fails | 7.5% of the plans were excluded | | 20 to 25% |
| allocation | 3.7 KB: 1.9 deciding, 0.7 protocol, 1.1 store | 0.4 at 10 GB/s | a young collection every 4 s |
| wake-ups of two deciding threads | 1,030/s | 0 if they never sleep | `epoll_wait`: 6 to 7%; `eventfd` writes: 6% of the protocol thread |
| wake-ups of the protocol thread | 1,400/s | | parking: a fifth of its 5 to 8 µs |
| log syncs, each a write and a flush | 900 to 2,100 context switches/s | | 2.3 to 5.1 µs, mostly in the kernel |
| RocksDB: one key for each id | one JNI call | | a sixth of the store |

The deciding threads are several times above these floors, with a flat profile: no method had more than 4% of their time. We suspect cold caches and branch predictors,
because each wake-up runs the whole engine for about 30 plans. But a third fewer wake-ups saved only 5%, so that is not shown.

## Changes

| µs for each operation, in paired runs | before | after |
|---|---|---|
| changes 1 to 4 (66f35a19), deciding threads | 10.55, 16.94 | 9.57, 15.71 |
| the same, protocol thread | 5.14, 8.19 | 4.89, 8.16 |
| changes 5 to 7 (1d32e924), deciding threads | 15.71, 14.97 | 15.25, 14.78 |
| changes 8 and 9 (1d32e924), store | 2.71, 3.06 | 2.61, 2.54 |

Single changes are below the noise, so their gains are shares of the threads' profiles, some from different runs.

| change | share before and after |
|---|---|
| 1. `ShardMap` in `int` arrays with a branchless search, and no `BitSet` for a plan of one partition | `listPartitions` 2.1% to 0.9%; lookups for footprints 1.7% to 1.2% |
| 2. quota counters keyed by a hash of the operator, without a string or an account object | 4.9% to 3.8%, of which SHA-256 is 1.6% |
| 3. the indexer prefetches a batch's plans and rows | costs 0.9%; the first reads that it replaces cost about 2% |
| 4. the backlog estimate remembers its last bucket | 0.8% to under 0.7%, which is not a shown gain |
| 5. an area keeps the slot that its prefetch found | the second probe 2.6% to 1.3% |
| 6. no zone lookups for the footprint of an attempt that is not shared | 1.7%, removed |
| 7. statistics every 50 ms, not 20 | `flushOutput` 4.9% to 2.6% |
| 8. postings grouped by a counting sort, not by linked lists | 10.3% to 6.2% of the store |
| 9. sorted ids gathered in one loop, before the calls to RocksDB | writing ids 17.7% to 16.5%, and 2 points more for sorting: no shown gain |

Change 2 uses SHA-256 so that nobody can choose a name that shares another operator's quota.

`skyway bench engine` gave the same digest before and after, allocated 2,056 and 1,960 bytes for each plan, and showed no difference in time beyond its noise.

**Tokens in HPACK.** Huffman decoding was 6 to 7% of the API threads, because 400 operators' tokens pass through a table of 4 KiB. The server now offers 64 KiB.
A model of one table for each region, over one second of the rush, finds 9% of the tokens with 8 entries and 69% with 140. The gain in time is not measured.
It needs a client that uses the larger table, and such a connection holds more memory.

## Options and failures

| tried | deciding threads, µs |
|---|---|
| `-XX:PerMethodTrapLimit=0` against the default | 15.4 against 14.0. With 0, each capturing lambda was a call to `Unsafe_AllocateInstance` |
| one deciding thread against two, for four partitions | 13.7 against 15.4, with 465 against 1,030 wake-ups/s. Worth it where nodes share a host |
| a flush interval of 8 ms against 2 | 9.1 against 9.6. Too little for 6 ms, so we did not delay the events of partitions that no client waits for |
| deciding threads pinned to cores | 14.5 against 14.8: no gain |
| default inlining limits, or a longer allocation prefetch, in `bench engine` | 9.9 to 11.8 against 10.2 to 11.5: no gain |

## Wrong guesses

- **Survivors do not explain long pauses.** Young pauses took 4 to 8 ms whether 3 or 16 MB survived. On an overloaded host, pauses of 27 and 34 ms used only
  10 and 30 ms of CPU time on three threads.
- Marking cycles ran every 4 s, but only because the first runs skipped the warm-up, which grows the heap.

## Not tried

- Passing the footprint's zones to the store, which would save its second decoding (0.5 µs).
- Deciding each plan on a few nodes and replicating verdicts. It would save the guard and the exact checks, but nodes would no longer check each other.

## Four deciding threads

Four threads cost about 0.8 core more than two in the rush (7.7 against 6.9, on different machines), for 1,500 more wake-ups a second on each node. They are the default for their reserve:
dense conflicts had a p99 of 99.6 ms with four, where two had given 220 ms to a collapse. The rush at 70,000/s had 372 ms and no refusal.

The busiest thread sets the capacity. Without a sample, partitions had three metros each by longitude, and Dallas's took 40% of the deciding time. The airspace file predicts the traffic:
in the rush, twelve areas' shares of the capacity above the default were within 4 points of their shares of the plans. The split now weighs metros by it, and keeps neighbours together.
Its gain was not measured alone.

Only 3% of the deciding threads' samples were in interpreted or C1 code, and default inlining limits changed their time by 2% in a paired run. So compilation does not explain
14 µs a plan against 7 in the engine alone. We suspect that the machine's virtual CPUs share physical cores.

## Against cd7baca on a busy host

Alternating, checked runs of 22 s of the rush at 40,000/s, with 3fd8526e. The host withheld up to 8 cores, and the new node suffered more from that. Its first second is better.

| build | steal, cores | p99 | p99 of the first second | cores |
|---|---|---|---|---|
| cd7baca | 6.4; 5.2; 2.1 | 250; 103; 99 | 492; 966; 555 | 16 |
| 3fd8526e | 7.8; 0.4; 4.4 | 924; 109; 180 | 367; 97; 99 | 18 to 19 |

The old node moved a waiting thread to another CPU. The new one's slow seconds also came mostly after the twelfth, and in other runs its memory grew to 4.3 GB, beyond the heap that it had touched.
Neither cause was tested.
