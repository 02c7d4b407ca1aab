# Lane bounds that a recount lowers

## Problem

Every replica decides every plan, and the index was half of the engine's time: more in a long run, because a large index
[saved memory with more scans](index-size.md). The goal was another index that omits work for the ordinary plan, and approaches the roofline of 2.7 µs.
**That goal is missed.** The engine takes 4 to 7% less time with a large index and about the same with a small one, which is up to a fifth smaller. The conflict workloads neither gain nor lose.

## Method

A driver fed one engine, without a store, with twelve streams in batches of 40 plans, and overwrote 512 KiB of the cache between batches. The machine, an AMD EPYC guest, had
a load average of 30 to 47 on 32 processors, and one build took 6.8 to 14.7 µs. So the builds to compare ran at the same time **on one core**. Equal code in them still differs by up to 4%,
so smaller gains are read from their profiles. The guest has no hardware counters: cache lines were counted in an instrumented build, and TLB misses not at all.

| what it costs there | ns |
|---|---|
| a dependent miss | 290 |
| an overlapped miss in a flat array, whether the lines are adjacent, in one page or scattered | 13 to 15 |
| the same through the arena's table of chunks; after the cache was overwritten | 24; 36 |

| for each of 2.2 million plans of `rush` | before | after, with counters from 192 words |
|---|---|---|
| buckets, of which corridors; boxes | 5.46, 0.58; 13.2 | the same |
| prefetches besides 10 lines of bucket tables | 29 words, some in one line | 22 lines |
| scans of a small bucket by the guard; those that found no load above the default capacity | 0.53, or 0.86 in a large index; 83% | 0.24 recounts, and at most 0.12 scans |
| loads above the default capacity; above the cell's own capacity | 0.75; 0.04 | the same |
| lookups of corridor constraints; those that led to the solver | 0.58; 0.04 | not counted; half of the time |
| exact checks of a capacity; those that found nothing | 0.038; 36% | the same |

So most loads above the default capacity are at hubs, whose capacity is higher, and a useful bound must know that.

## Options

These bounds were simulated on the real buckets. Figures are failures for each plan, in buckets of up to 192 words.

| bound | failures | decision |
|---|---|---|
| lane sums, as before | 0.86 | |
| a sum for each lane and each group of 7 cells | 0.31 | Not built. It needs 28 words, and 1.6 more lines for each append. |
| lane sums over the boxes that touch the plan's cells, by a cheap scan | 0.29 | Not built. It still reads the run for all 0.86. |
| exact counts against the default capacity | 0.21 | the limit of any bound that ignores hubs |
| lane sums, reset to the true maxima after a failure | 0.43 | |
| the same, with one cell's higher capacity subtracted | **0.29** | **Kept.** It fits in unused bits. |
| with every cell's capacity; also with 7 groups | 0.24; 0.15 | Not built. The bounds would depend on a version of the capacities, or need 14 words. |

Other designs, on paper with the costs above:

- **Exact counters everywhere,** as in the roofline, take 1,568 bytes for each bucket, or 530 more for each plan.
- **A sequential log with a chain for each bucket** saves about 15 lines a plan. But each recount or exact check then walks 27 dependent misses, 8 µs.
- **Handles only, with the boxes in the plan's record,** still touch one line for each append, and make a scan three times as long.

## The design

A small bucket's lane sum is now a *bound*. An entry raises it. When it exceeds the capacity, the guard counts the whole bucket in a buffer, and resets all 64 bounds to the true maxima.
The next plans then pass without reading the bucket's entries. One cell, the tile's *hub*, may exceed the bounds by a stored surplus. That is a fact about the entries, so it stays true
when capacities change, and the guard uses it only while the capacity table names the same hub and surplus.

A bucket with loads above 7 is not recounted, and gets exact counters from 96 words as before; the others from 256. Buckets under 48 words are scanned as before. `worst_case_units` of a certificate can be higher than before at a hub, but not above its capacity.
The index image stores footprints, so its format is unchanged.

## Changes

These are ns for each plan in profiles of simultaneous runs, scaled to a plan of 8 µs, with the earlier build in its mode for a large index.

| change | its own gain |
|---|---|
| Recounts, and one pass that compares a plan's counters with their capacities | the guard 930 to 640 |
| Short corridor constraints are marked in their buckets, as other constraints were | 210 to 100; `dense-conflicts` pays about as much for the marks as they save |
| A prefetch reads two words for one lookup of the chunk, and fewer runs are read | 1,020 to 850; not separated |
| No purge before a run is sealed, and so one mode for every size of index | 130, for 8 more bytes a plan |
| Counters from 256 words instead of 192 | 16 bytes a plan, for under 1% more time |
| Counters from 96 words where a recount is impossible | the guard in `hot-hub` had doubled, and is as before |
| An exact check sums demands without objects, and lists only the first slot's candidates for its first cell | `hot-hub`: 5 to 14% of the exact checks, and 1,450 of 4,800 allocated bytes; `percolation`: no time, and 360 bytes |

## Results

Each row is one pair on one core, before and after these changes alone. Stolen time was not recorded. Rows marked * lack the counters from 96 words.

| workload, plans | µs for each plan | of that, the index | index bytes for each plan |
|---|---|---|---|
| `rush`, 6 million * | 15.0 to 14.0 | 7.7 to 6.7 | 331 to 324 |
| `rush`, 2.2 million | 15.2 to 14.6 | 7.3 to 6.7 | 356 to 333 |
| `local-rush` with a store, 700,000 | 13.4 to 13.5 | | 381 to 309 |
| `percolation`, 800,000 as below | 14.0 to 14.0 | 8.1 to 8.0 | 292 to 266 |
| `hot-hub` | 5.6 to 5.6 | 2.6 to 2.5 | 82 |
| `dense-conflicts` * | 13.3 to 13.4 | 6.7 to 6.6 | 338 to 301 |
| `conflicts` * | 11.6 to 11.6 | 5.1 to 5.0 | 193 |
| `long-routes` * | 10.9 to 10.8 | 4.7 to 4.6 | 522 to 459 |
| `bookings` * | 10.2 to 10.0 | 4.7 to 4.5 | 880 to 854 |
| `incident` * | 10.5 to 10.2 | 4.9 to 4.9 | 377 to 304 |

Every pair gave equal verdicts and cores. All 14 workloads gave the digests of 4983c1d4 on 30,000 plans of another seed. The six shapes of `bench engine --case large` took the same time and memory,
and loading 700,000 plans 0.59 s instead of 0.67. Six million plans are one partition's share of ten minutes. Real nodes were not measured for this change alone.

The design was to stay only if it won on the conflict workloads too. It ties there in time. It stays for its memory, and for the long rush.

The collector's pauses were 0.2% of these runs before and after. The index was already in arrays that it neither scans nor copies.

## What failed

| attempt | result |
|---|---|
| A second design: a bucket's row in one aligned cache line, with its tile's capacities, and probes prefetched in two rounds (commit "Fit a bucket's row in one cache line, with its tile's capacities") | 2 to 3% less time, for 11 bytes a plan. But a table of 32,768 such slots is just over half a chunk, and `LongHistoryTest` grew from 8.5 to 18 MB. Reverted. |
| No stores of references for each bucket, whose barrier has a memory fence | 15.7 against 15.6 µs |
| A recount through the general counters | 530 ns a plan against 330, so the design gained nothing in a small index |
| Prefetching the capacities of busy tiles in two more rounds | the guard 240 ns less, the prefetches 150 to 380 ns more |
| A prefetch queue with a bit for each line of a run | 1,330 ns against 1,100, probably because the inner loop's mispredictions end the overlap |
| The bucket tables through that queue | 220 ns more |
| Chunks at random offsets, so that their array headers do not share a cache set | 7.7 against 7.4 µs, and no gain in a loop |
| A scan without branches, alone | 1% of the profile, and nothing in the total |

## Wrong guesses

- We expected page walks to limit the prefetches, and planned to keep a flight's buckets in one page. Adjacent lines cost as much as scattered ones.
- A read through the arena's chunks takes almost twice as long as one in a flat array. We blamed the chunks' headers. The times instead follow the number of reads in the loop, about 6 ns each, hits included.
- We estimated a recount at 0.7 µs from its instructions. The first took 1.8 µs, and the kept one takes about 1.2. So recounts save only a third of what the scans cost.

## What stands in the way

The index still takes 48% of the engine's time with 6 million plans: prefetches 13%, appends 12%, the guard and recounts 13%, and exact checks of corridors and cells 5% each.
A plan reads about 30 cache lines in 5.5 buckets, which alone takes 0.8 µs here. Cores need the members, so no design that we found reads fewer than 16.
The other half is footprints and attempts, so even a free index would leave the engine above the roofline.

Not built: skipping the solver for a flight on a corridor that is already reserved, an estimated 3%, which needs a proof about released and undecided plans; and
rows apart from a table of their keys, which would save about 25 bytes a plan and no time.
