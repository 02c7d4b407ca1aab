# The engine's hot path, second round

## Problem

In a 12-node run at 40,000 operations/s the executor took 16 to 20 µs for each plan, 62% of it in the engine. Percolation cost
twice the rush, a full cell with a backlog nine times as much as without, and loading took 7 s.

The goal was to halve the time of the rush and to allocate under 1 KB for each plan. **Both are missed**: the time fell by a fifth.
The goals for contended workloads, backlogs and loading are met, or nearly.

## Method

One driver now runs all cases, with a node's JVM options. It sends a tenth of the plans through a random stream.

The machine was overloaded. One build took 7.8 and 12.2 µs within ten minutes, and two copies of another took 8.4 and 10.0 µs at the
same time on different cores. So the builds to compare ran at the same time with their engine threads **pinned to one core**. That
makes both slower, but equally so. Gains under 3% are read from profiles. All builds gave the same digests.

| on one core, µs for each plan | before (`73cdf9a`) | after |
|---|---|---|
| rush, 2.2 million plans, three pairs | 10.3, 10.4, 11.9 | 8.4, 8.1, 9.5 |
| percolation, 1 million | 17.8 | 10.4 |
| conflicts, 1 million | 10.4 | 8.7 |
| bytes allocated in the rush | 2,640 | 1,570 |
| collection time in the rush, ms | 770 to 890 | 240 to 310 |

Of the 1,570 bytes, 450 are the index itself and about 270 the driver's decoding.

## Changes in the rush

The parts are nanoseconds for each plan in profiles of simultaneous runs, of about 10,000 in all.

| change | its own gain |
|---|---|
| A release only flags the plan's row. A scan that meets a flagged entry purges its run. No store read, no footprint. | 790 to nearly 0; the guard did not get slower |
| A large bucket's state is in its row and the arena; prefetches are queued and read in one short loop | 1,570 to 1,110 |
| Footprints share a buffer, and only a waiting plan keeps a copy | 1,600 to 1,400, of which some is the releases; most of the saved garbage |
| Heaps hold handles, not references | 440 to 270, but finding the attempts costs 210 |
| The queue of unapplied attempts merges rising sequences | comparisons in heaps from 4% to 1% of the profile; the merge was not measured alone |
| Short constraints are marked in their buckets, and a bit filter skips the tile's row | the filter 2% in one pair; the marks not measurable |
| All long-lived arrays fill a heap region; the store reuses its batch buffers | collection time, above; nothing on the engine's thread |
| A cancellation's duplicate check skips RocksDB if its target's row is recent | 3.5% of the busiest node's executor before; the benchmark has no such call |
| Compressed references, which an explicit `MaxRAMPercentage` had turned off | 1,860 to 1,570 bytes; no time |

## What failed

| attempt | result |
|---|---|
| Varints, tile grouping, lane expansion and bucket scans without branches | no gain against plain branches; in `7a14eb8`, removed in `615096b` |
| Doubling a small bucket instead of growing it by half | under 1%, for 30 more bytes a plan |
| Counters from 128 words instead of 256 | under 2%, for 61 more bytes a plan |
| Bucket tables at most half full, with four planes in new counters | no gain seen, for 110 more bytes a plan |
| No loop unrolling, or the default inlining limits | within the noise |
| Batches of 160 plans, or no cache eviction between batches | 3 and 5%: fixed costs for each call are not the problem |

## Wrong guesses

- We first reported a gain of 28%, from runs at different times. Simultaneous runs showed 11 to 21%.
- Arrays that the collector does not copy are first touched by the engine's thread. Without a pre-touched heap, a new one stalled
  a batch for about 15 ms on this machine.
- We expected objects and mispredicted branches to be most of the cost. Removing 40% of the allocation barely moved the time.
  What remains is flat: footprints 17%, prefetches 17%, the guard 11%, appends 11%, exact checks 10%, the driver 7%, applying 6%.

For each plan, the rush appends to 3.7 small and 0.4 large buckets of cells and 0.4 of corridors, moves 47 words, and scans 70.
A corridor check happens for 1.3% of the plans, and takes about 30 µs with cold caches.

Not built: a linked list through a sequential log for small buckets, which we estimate at 8% for more memory and slower reads;
and footprints on another thread, which would not lower a node's total.

## Contended workloads

A link of `percolation` scanned each of its buckets twice in each evaluation. Three changes went in together, and took the profile from
about 1.9 to 1.4 times the rush. It is now at 1.2.

- The guard's suspects are kept from indexing, when the counters hold no higher plan. Later evaluations look only there.
- The first suspect is checked before the others are narrowed, because it usually settles the plan or blocks it.
- A plan of one shard stops at its first blocker. The best case only mattered for dooming it early, and inside a shard a chain of
  waiters is settled as soon as its first blocker is.

A tile's constraints were one sorted array, so an insertion cost time in proportion to the history: 4% of `conflicts` at 1 million
plans. They are now in pages of 64. Each is still several objects that live for hours. That is the likely reason why a node's young
pauses are 13 ms in `conflicts` and 7 ms in the rush; it is not fixed.

## A full cell with a backlog

We found two causes by reading the code, and fixed them together. Every change of the holders woke and evaluated all waiters; they now
move as a group behind their first. And removed entries stayed in the chain until their cost equalled its length, which makes
a scan cost the square root of the backlog; a scan now purges the run at once.

| µs for each plan | 500 undecided | 50,000 | 500,000 |
|---|---|---|---|
| before, old driver without a store | 3.6 | 7.8 | 32 |
| after, with the store | 5.5 to 5.7 | 7.6 to 7.9 | 10.3 to 10.7 |

The ratio is 1.9, but the store and the cold caches add the same cost to each column, which lowers it. A fifth of the time is the
store's append, mostly the digest, which hashes a core of twelve ids byte by byte. Its format is stored, so it stays.

## Wide caps and formulas

A cap is first compared with a bucket's bound, which needs no scan: caps that hold went from 39 and 86 ms to 4 to 6 ms. A tighter cap,
or a formula, still does the work, but in slices, because what has passed in the worst case cannot fail later. An admitted formula
takes 50 to 80 ms as before, and its longest step 3 to 7 ms.

## Loading

The serial load stayed at 4.2 to 4.8 s of the engine's thread whatever we tuned. Periods share no bucket, so two threads now fill
alternate periods in their own parts of the arena, which are merged at the end. In one simultaneous pair the old code took 5.7 s and the new 2.5 s.
Five more runs took 2.2 to 3.7 s. We left out one of 34 s, whose engine thread worked the usual 1.2 s: other measurements on the machine
could suspend ours for that long.

Restoring a snapshot uses the same batched prefetch, and no longer computes zones. Its speed was not measured alone.

[index-boxes.md](index-boxes.md) continues from here.
