# The conflict index

## Problem

Every replica indexes every plan. The budget is about 6 µs and 600 bytes for each of 2.2 million live flights, and 5 s to
load them at startup.

All times below are CPU times of `skyway bench engine --case rush` under ZGC, on a 32-thread virtual machine that other
builds kept at a load average of 20 to 80. They vary by tens of percent between runs. Figures in one table were measured at
the same time, which makes their ratios more trustworthy than their values.

## Roofline

A loop of random reads over 1.2 GB of `long[]`:

| heap | dependent read | independent read |
|---|---|---|
| ZGC, 4 KiB pages | 503 ns | 48 to 53 ns |
| G1 with transparent huge pages | 249 to 259 ns | 23 to 26 ns |

ZGC's heap is shared memory, for which that kernel has huge pages off. So 6 µs buys 12 dependent misses, or 120
independent ones. What counts is how many distinct places a plan touches, and whether the reads overlap.

Buckets that one plan of the rush touches, by bucket shape (a tile is 49 cells):

| shape | buckets per plan |
|---|---|
| tile, layer, 1 slot | 23.9 |
| tile, layer, 8 slots | 10.2 |
| tile, layer, 16 slots | 8.9 |
| tile, 4 layers, 8 slots | 5.4 |
| tile, 4 layers, 16 slots | 4.1 |

At 4.1 buckets, each a table slot and an estimated 13 cache lines, overlapped reads cost about 3 µs. The id lookup and the
tile lookups add about four dependent misses, 2 µs. That puts the floor of this design near 5 µs on this machine, before any
computation.

## Options

| option | result |
|---|---|
| a counter for each (cell, layer, slot) | not built: 75 lookups a plan, and cores still need the members |
| dense counters for each tile | not built: 10,500 tiles for one day take over 1 GB, and 30 days cannot fit |
| an append-only log with a linked list for each bucket | not built: a scan pays one dependent miss for each member |
| one Java array for each bucket | not built: millions of long-lived objects that are reallocated as they grow |
| tile, layer and 8 slots, in an arena for each period | commit `0b9f783` |
| tile, 4 layers and 16 slots, in one arena | kept |

## Changes

| version | µs per plan | load, s | index bytes per plan | garbage bytes per plan |
|---|---|---|---|---|
| first version, `0b9f783` | 31.7 | 28.2 | 537 | 5,039 |
| prefetch in batches, flat constraint intervals, late decoding without objects, `27beffd` | 19.2 | 16.8 | 538 | 3,934 |
| four layers and 16 slots in a bucket, `9ec222a` | 15.5 | 16.9 | 369 | 2,604 |
| one arena for all periods, `dab5470` | 13.9 | 10.2 | 360 | 2,585 |

The three parts of the second row were run one after another under changing load, so their own gains are uncertain:

| step | µs per plan | load, s | garbage bytes per plan |
|---|---|---|---|
| before | 25.7 to 26.4 | 22.8 to 31.3 | 5,004 |
| prefetch the buckets of 16 plans at a time | 23.0 | 17.9 | 5,056 |
| constraints of a tile in one sorted `long[]`; corridors derived once for each bucket | 17.8 | 16.8 | 5,100 |
| decode when the zone closes, without reservation objects | 17.9 | 20.2 | 3,934 |

## Wrong guesses

- The first design assumed 80 ns for a miss and six buckets a flight. It was 500 ns and ten. Counting first would have
  saved the rewrite.
- Decoding looked like the source of the cost because it made the most garbage. It was 4% of the time, and removing its
  objects gained nothing measurable.
- An arena for each period makes eviction free. But a day has 90 periods, and their free lists were never in the cache:
  moving a grown bucket took 14% of the time. Eviction now walks the period's table instead.
- A free list threaded through the freed runs costs a miss for each reuse. It is now a stack of addresses.

## Where it stands

Memory is within the budget. Time and load time are not, on the overloaded machine: see `docs/engine.md`. The profile is
flat: the guard 23%, decoding and building the footprint 17% (a third of it tile lookups), prefetching 15%, id lookups 7%,
appending 6%, releases 5%. Not tried: deferring the id lookups of arriving attempts so that they overlap, an open-addressing
table of tiles, and huge pages for the arena.

[executor-cost.md](executor-cost.md) continues from here, with a benchmark that has a node's conditions.

## Details as built

These rules and values of release 0.4.0 are too detailed for the [manual](../README.md#documentation).

A *bucket* covers 49 cells or 32 corridors, four layers and 16 slots. It has the plans' entries and sums of their units, so the guard
rarely reads an entry. Buckets live in `long[]` arrays, which the garbage collector neither traces nor copies. Constraints are intervals, so their cost does not
depend on their length. Slots are evicted about 70 minutes after they end, except for the lower plans in the tiles of a deferred attempt. A replaced plan stays for 5 s, so that a
read can use a position that old. Above a deferred attempt it stays for 5 minutes, or while a waiting attempt still counts it.

These are CPU times of the engine's thread on a **shared** virtual machine with 32 AMD EPYC threads, and vary by tens of percent.

| plan | time | index |
|---|---|---|
| a plan of `bookings` or `dense-conflicts`, likewise | 8 to 11 µs | |
| a recurring booking of 10,000 triples | 0.4 to 0.6 ms | 210 KB |
