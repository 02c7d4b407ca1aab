# The cost of a plan on the executor thread

## Problem

In a 12-node run the executor thread took 28 µs for each plan at 20,000 operations/s and 19 µs at 40,000, where its queue
set the p99. The budget was about 8 µs. `skyway bench engine` said 11 µs, because it had one stream, no store and warm caches.

The goal was to halve the time and the allocation. **Both are missed**: in the benchmark the time fell by a third, the allocation by a seventh.

## Method

The `rush` case now has twelve streams with their own delays and quiet promises, the disk store, batches of 40 plans, and
2 MiB of unrelated writes before each batch. Its profile then matched a real node's within a few points for each phase.

Figures are thread CPU time, on eight virtual cores that other builds kept overloaded. The same code varied from 12.6 to
16.5 µs, so only runs made at the same time are compared, and those still differ by about 7%. Gains below that are read
from the shares in the profile. Every run of one input gave the same digest of verdicts.

## What a plan of the rush touches

| for each plan, over the first 1.2 million | |
|---|---|
| content | 119 bytes, 7.7 reservations, 27 cells |
| coarse zones | 1.3 of 107 |
| areas of cells | 4.1, with 24 lanes in all |
| areas in small buckets | 3.7, whose buckets hold 239 words in all |
| of those, areas whose lane sums stay within the default capacity | 3.3 |
| areas in large buckets | 0.4 of cells, 0.3 of corridors |
| targets | 0.12 |
| evaluations with a suspect resource | 0.02 |

## Changes

| run at the same time, µs for each plan | before | after |
|---|---|---|
| changes 1 to 7, Shenandoah with huge pages | 15.5 | 11.6 |
| changes 1 to 7, ZGC | 16.5 | 13.0 |
| change 8, ZGC | 13.7 | 13.1 |
| change 9, ZGC | 13.1 | 14.1 |
| all changes, 2.2 million plans, ZGC, three pairs | 17.9, 18.2, 15.3 | 11.4, 12.2, 10.8 |
| the same, bytes allocated | 3,246 to 3,291 | 2,752 to 2,813 |

| change | its part, before and after |
|---|---|
| 1. lane sums in the bucket's row, and a row of words for each tile | guard 18% to 9% of the profile; 49 more bytes for each plan, with coarser run sizes |
| 2. a running total of the index's bytes | statistics 4.9% to under 1% |
| 3. decoding without labels or windows; corridor lookups only for plans with a network zone | 300 bytes less; corridor lookups 4.5% to 2% |
| 4. prefetching the ids of a batch of entries | id lookups 4.8% to 2.2% |
| 5. applying in a prefetched batch; expiry lists through the rows; ids enter the store's table in groups | applying 9.6% to 6.1%, and 1 point more for adding a row |
| 6. a sweep skips zones whose slowest stream has not moved | no gain in the benchmark, where every stream moves in every batch |
| 7. releases in batches of 32 | none measurable: the read of the target dominates |
| 8. the guard reads a tile's objects only above its lowest capacity; shorter footprint loops; whole-entry appends | guard 12% to 8%, footprints 13% to 11% |
| 9. the store encodes blocks on arrival instead of keeping seven objects for each plan | applying 2 points more; store thread 1.8 to 1.3 µs, collector 1.8 to 1.5 µs |
| 10. a promise with unchanged zones only moves a position | not measured alone; the searches were 2% of a real node's profile |

The other profiles, with warm caches and no store, in one pair of runs:

| µs for each plan | `conflicts` | `percolation` | `incident` | `long-routes` | `hot-hub` | `hot-pair` | `chain` |
|---|---|---|---|---|---|---|---|
| before | 6.7 | 15.1 | 8.8 | 9.1 | 4.2 | 5.6 | 8.2 |
| after | 6.2 | 12.1 | 4.5 | 7.6 | 4.3 | 5.8 | 5.3 |

Change 1 makes `worstCaseUnits` in a certificate a looser bound: it may count plans in other cells of the tile.

Change 9 moves work to the busiest thread. It is kept because the node's total falls, and its heap holds bytes instead of a
million objects. In its run the unchanged load phase was also 8% slower, so we take most of the 1 µs above for noise.

## Loading

The store's three scan threads now build the footprints. Loading 2.2 million plans went from 11.2 to 13.1 s to 5.7 to 6.9 s
(the earlier benchmark read its last plans from memory). **The goal of 4 s for 2 million is missed.** The engine's thread
spends half of what remains waiting for buckets. Only an index that several threads can fill would shorten that.

## Stalls

The batches' p99.9 went from 6.6 to 9.6 ms to 2.0 to 2.1 ms. **The limit of 5 ms for every step is not shown**: p99.99 is 11 to 13 ms
and the maximum 26 to 30 ms. In one listed run, 11 of 25,000 batches took 7 ms or more, five of them among the first 500. We suspect
class loading, recompilation and the overloaded cores, but did not find the cause. The benchmark is too short to evict a period.
Three possible stalls were removed by reasoning: the 256 partitions of the id table doubled within the same
few batches, an evicted period freed all its buckets in one call, and a store batch grew its maps from empty.

## Wrong guesses

- Skipping four in five scans was expected to remove most of the prefetch time. It did not: an append still needs the
  bucket's row and the end of its run, each on its own page, and 30% of appends move the run. Prefetching stays at 15 to 17%.
- The store remembered a target's position when the engine read the target. The engine does that 5 s after the replacement,
  when the checkpoint is usually written, so the store thread looked most targets up in RocksDB. The engine now passes the position.
- A heap of attempts that moves only primitives was expected to save the collector's barriers. The heaps' share went from 5.4%
  to 5.8%, so it was not kept.

## Not tried

- Leaving released entries in the index until a guard fails there. It would save most of the 8% of releases, but large buckets
  would need their counters rebuilt, and a plan that is replaced often would hold memory.
- Index memory outside the heap, on huge pages. ZGC's heap has none here. The same code was 6 to 11% faster under Shenandoah with them,
  in runs at different times, but a 12-node run gained nothing from that collector.
- Building footprints on another thread (11%). It shortens this thread but not the node's total.

[engine-hot-path.md](engine-hot-path.md) tries the first of these, and more.
