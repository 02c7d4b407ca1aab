# Boxes, packed counters and fewer long-lived objects

## Problem

In a 12-node run at 40,000 operations/s the executor took 13 to 19 µs for each plan, and half as much again at the end of the rush as
at its start. Young pauses took 7 ms in the rush and 13 ms in `conflicts`. `incident` had one second with a p99 of 200 ms.

The goal was 35% less time in the second half of the rush. **It is missed: the time fell by 16%.** Four contended workloads did not
gain, or lost. A young collection copies about half as much. All figures here are from the engine benchmark, not from a cluster.

## Method

`skyway bench engine` generated twice the plans that it used, so its buckets were half as full as at the end of a real run: 99.4%
of its plans were admitted, not 96%. It now uses nearly the whole workload. The two earlier rounds tuned for the emptier index.

The machine was overloaded, and one build took 6.2 to 10.5 µs. So the builds to compare ran as separate JVMs with their engine threads on
one core, and **took turns of 100 batches**. Equal builds then differ by about 1%. Smaller gains are read from profiles. Every run of one
input gave the same digest. Unless a table says otherwise, a figure is for the second half of a 30 s rush.

| µs for each plan, second half | before (`1108673`) | after (`5daf5fa`) | index bytes for each plan |
|---|---|---|---|
| `rush`, 60 s, three pairs | 8.4, 7.5, 7.1 | 7.1, 6.3, 6.0 | 424 to 367 |
| the same, first half | 6.4, 6.9, 6.7 | 5.9, 6.4, 6.2 | |
| `incident`, three pairs | 9.1, 10.1, 7.5 | 7.7, 8.6, 6.4 | 424 to 385 |
| `long-routes`, two pairs | 7.6, 9.6 | 7.2, 9.1 | 598 to 507 |
| `conflicts` | 5.3 | 5.3 | 182 to 195; only the latter counts constraints |
| `percolation` | 7.9 | **8.3** | 371 to 303 |
| `chain`, 10 s | 4.9 | **5.4** | 132 |
| `hot-hub`, 10 s | 6.1 | **6.2** | 90 |

`percolation` and `chain` reserve single slots, so boxes save them nothing, and a scan decodes a box through a table.

## Roofline

On this machine a core ran about 8 simple instructions a nanosecond. A mispredicted branch cost 11 ns, a dependent read of memory
170 to 190 ns, and an overlapped one 13 to 17 ns. A table of 200 KB that each batch reads still missed the caches.

| for each plan, second half, with counters from 128 words | |
|---|---|
| appends to small buckets, and to large ones | 2.7 and 1.8 |
| boxes in an area, and lanes | 2.9 and 5.7 |
| scans of a small bucket by the guard | 0.63, of 91 words; one in eight finds a load above the default capacity |
| exact checks of a resource | 0.10, each of about 450 words |
| conversions to a large bucket | 0.04 |

We estimate 45 overlapped and 12 dependent misses, and 170 mispredictions, for each plan: about 5 µs. The profile afterwards is flat:
exact checks 16%, footprints 14%, prefetches 13%, appends 13%, arrival 13% (half of it the driver), applying 11%, the guard 10%.
A third less would need fewer buckets for each plan, or replicas that do not each evaluate every plan.

## Changes

| change | its own gain |
|---|---|
| An entry holds a word for each box of cells, layers and slots, not for each lane | 1% of the time, and 79 to 89 bytes a plan |
| Bit-sliced counters without loops, in groups of four planes (`fb8e463`, since replaced) | 4 to 5% |
| Counters as fields by cell, so that one addition covers a box's slots | 5% more |
| A cursor prefetches 16 runs, and reads the rows of their matches together | 2% |
| The guard tries one assignment of corridors before the solver | about 1%, by the profile |
| Counters from 96 words instead of 128 | 2%, for 27 bytes a plan |
| Capacities in a flat table, prefetched in three loops | 2 to 3% |
| An attempt remembers its target's row | 1%, by the profile |
| An exact check does not search for caps that the guard did not meet | under 1%, by the profile |
| One reused view of the counters | no time; 240 bytes less garbage |
| `decodePreamble` replaces a match on the header's bytes | a loss of about 0.3%, and 110 bytes more garbage; kept, so that the layout is in one place |
| Occupancy entries are produced in the answer's order | not measured; the sort was 1.5% of the busiest node's executor |

Entries with more than one unit stay in a small bucket for longer, because their counters are wider. No generated workload has those.
`Long.compress` and `Long.expand` are now on the hot path. They are single instructions here; other processors were not measured.

## Young collections

| MB copied in a pause, late in the run | `rush` | `conflicts` |
|---|---|---|
| before | 7.7 | 12.5 to 13.9 |
| constraints as words, and more large buckets | 6.3 to 9.3 | |
| the lists of sealed runs in the arena too | 4.1 to 4.3 | 5.3 to 5.7 |

In `conflicts` the pauses of a run fell from 135 to 236 ms in all to 38 to 62 ms. Neither change moved the engine's own time.

## The incident

| longest batch in ms, three pairs | before | after |
|---|---|---|
| the formula, at 20 s | 31, 24, 17 | 12, 9, 9 |
| applying 2,048 cancellations, at 10 s | 22, 14, 20 | 3, 3, 3 |

The formula's plans ran code that nothing had compiled, and invalidated nine compiled methods. The solver built its tables with streams, and
the guard built an area for each of the hundreds of periods in the formula's week, although few had a bucket. Each was worth about 7 ms. No
round of the warm-up had such a formula; one now has. The cancellations searched their plan's 256 rows once for each target.

A step of 30 ms does not alone explain a p99 of 200 ms. We suppose that a node's compiler, which runs on idle cores only, prolonged it.

## The deferred span

The executor estimated its deferred work from `through`, less 50 ms for commits. An attempt that waited for a commit or for another
shard then counted as queueing delay. The engine now reports the distance from its lowest deferred attempt to the lowest watermark.

## What failed

| attempt | result |
|---|---|
| Capacities as bit planes, compared at once (`9670057`) | no gain |
| A scan without branches (removed in `2920cac`) | the same in the rush, and 15% slower in `chain` |
| An area remembers its slot in the bucket table | no gain |
| Rows of one cache line, probed in two rounds | 1% faster in the rush, 1% slower in `long-routes` |
| Varints of several bytes without a loop | no gain, as in an earlier attempt |
| A multiplication instead of the division by the slot length, with a cheaper overlap test | 1 to 2% for a fixed length; not generalized |
| A bit for each undecided attempt, to overlap the misses before applying | under 1% |
| Prefetching all of a plan's content, or the arena's unused words | no gain |
| Batches of 16 or 32 attempts; doubling small runs; counters from 64 or 192 words | no gain, or up to 7% slower |
| Options for loops, inlining and allocation prefetch; a young generation of 8 MB | within the noise |

## Wrong guesses

- Boxes halve the words of an entry, and we expected a tenth of the time. They gained 1%: every pass over lanes became two nested loops.
  They paid only once the counters took a box as a whole.
- We suspected a mitigation of speculative store bypass, because loops without branches were slow. A test showed none. They simply had
  more instructions.
- A prefetch loop that also probes a hash table overlaps nothing, because each probe's branch waits for its read. The first prefetch of the
  capacities therefore gained nothing.

Not built: splitting a large bucket by slot, which we estimate at 3%; and footprints or the store's encoding on another thread, which would
shorten this thread by a fifth but not the node's total.
