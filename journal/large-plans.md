# One plan of any realistic size

## Problem

Clients split everything above 10,000 triples or constrained cells, and about 4,200 lines then guessed which plans belonged together. Over HTTP, a 60 km
flight and a one-hour survey of 2 × 2 km got 413. The engine does not pay by the triple: a 90 km² survey for four hours has about 800,000 triples, but under 500 index entries.

An atomic group of small plans was the alternative. In one log entry it breaks unique positions, and in several it needs a two-phase commit. Either way
its members stay separately replaceable, which caused the bugs. One larger plan needs no change of the protocol. Its cost is that it needs all its shards.

## Counting

A shift must not push a plan over a limit, so `PlanSize` counts a window by its duration.

| slots of a window | result |
|---|---|
| those that it overlaps | changes with the shift |
| ceil(duration / slot) + 1 | never too low, but refuses 10,000 cells for exactly 100 slots, which the limit promises |
| ceil(duration / slot), chosen | exact for aligned windows. An unaligned plan can have up to twice its count |

Triples are counted after joining the windows of a cell and layer whose gap is below one slot. Such a gap frees no slot under any shift, and after the join no two
intervals share a slot. So the count never exceeds the real triples, and every plan of 0.3.0 stays valid. Index entries are summed by reservation, overlapping or not,
because the index stores them so. `RequestCost` and `FootprintSize` use the same function.

The importer writes one interval for each cell above 10,000 triples. Up to there it keeps the cells of each slot, because the id depends on the form. For 300 random
routes its output equalled that of 0.3.0 byte for byte.

## Large sets of cells

A closure of 48,000 km² has about 440,000 cells: 8 MB of JSON, or 86 kB with H3 parents. The written form starts with a cell of the full resolution, so the
reader of an answer needs no airspace. Parents are counted before they are expanded. A small body is parsed on the event loop; at its first parent the parse is abandoned and
repeated on a worker, which charges for the children. Scanning the body for parents first was rejected, because JSON escapes evade the scan.

The first version kept the binary encoding of one byte a cell. That puts over 400 kB on the links, and the closure is decoded again for each flight that it excludes, and for
each clearance and occupancy read under it. A constraint above 10,000 cells is therefore encoded, and held in memory, as one mask for each tile (`TiledCells`): an empty
list, the count of tiles, and for each the distance from the previous one and the mask of its absent cells. A full tile usually takes two bytes. No earlier format allows such a set, so no id changes.

## Slow paths

Thread CPU time on a shared, heavily loaded machine, as the range of three runs. The first six rows are each run's median of 15 calls; the last two are the last three calls of each run.
The survey has 817 cells, 4 layers and 240 slots.

| path | 0.3.0 | now | change |
|---|---|---|---|
| filing deadline of a shifted survey | 137 to 194 ms, 109 MB | 4 to 5 ms, 1 MB | subtracts intervals |
| its explanation | 42 to 112 ms, 64 MB | 0.1 to 0.2 ms | reads only the conflict's slot |
| its order, without related plans | 389 to 444 ms, 725 MB | 0.5 to 0.9 ms | reads only the cells that another plan shares |
| its highest capacity | 86 to 127 ms, 64 MB | 0.1 to 0.2 ms | one lookup for each cell and rule change |
| stored occupancy of one of its cells | 6 to 8 ms, 25 MB | 0.3 to 0.5 ms | filters the cells first |
| grouping the closure by tile | 4.6 to 7.2 ms | 1.6 to 2.4 ms | takes a full tile at once |
| shifting the survey by 90 s in full airspace, among 294,000 flights | 1,900 to 2,700 ms, in slices of up to 14 ms | 74 to 127 ms, in slices of up to 18 ms | narrows the candidates in one scan |
| deciding and storing the closure, unsliced | 14 to 25 ms | 6 to 16 ms | tiles |

Two guesses were wrong. Raising the bound of `narrowCandidates` from 256 to 4,096 left the shift at 1,400 to 2,500 ms: the cursor steps by lane, and a full bucket has
about 9,400 steps. The bound is now 16 steps for each candidate, so a plain flight in a hot cell keeps the old one. And one map insertion for each tile, instead of each cell, gained nothing in
`groupCells` (4.3 to 6.8 ms); the time was in visiting each cell.

A certificate of the survey still takes 0.2 to 0.3 s, on the analysis threads, and the serial rule of `verify` as long. Both enumerate triples on purpose, to share no code with the engine.

Over HTTP, on two shards with three loaded cores, in single runs:

| call | first version | now |
|---|---|---|
| filing the survey by coordinates; the closure; a 413 | 0.1 s; 0.2 s; 11 ms | the same |
| inquiry over the closure | 413, for 1,470 zones times days | 0.3 to 0.5 s |
| order of the closure over several large flights | 20 s | 3.7 s |
| alternatives of a blocked 200 km route; filing it with up to 120 slots of delay | 10 s; 22 s | 3.6 s; 9.8 s |

An inquiry is now limited by its days alone; above 8,192 index terms it scans the history in paced steps. A dry run skips the slots after the first overload that it has found. The search for a delay
still runs one dry run for each slot, in a fifth of the thread's time, and is the largest remaining gap.

## Effect on the rush

The profile `large-plans` replaces one operation a second by a route, a survey or a closure. The goal is a p99 within 10% of the rush's. **These runs do not show that it is met.** Three
regions and the generator shared three cores at 1,000 operations a second, on a machine with a load average of 35 to 190.

| pair | p99 of `rush` | of `large-plans` |
|---|---|---|
| 1, both verified | 61 ms | 79 ms |
| 2 | 61 ms | 166 ms |
| 3 | 62 ms | did not start: a port was taken |
| 4 | 63 ms | 63 ms |
| 5, with `--days 1` | 57 ms | 86 ms |
| 6, with `--days 1` | 60 ms | 59 ms |

Every operation was answered, and the median stayed at 50 to 51 ms. The slow seconds differed between runs with one seed, and a profile of pair 4 showed no single hot method. Without `--days`, this rate books
only 15 minutes, so every large plan overlaps most flights of its metro, and 18% of the plans were excluded instead of 2%.

Twelve secure regions on 32 cores then took both workloads in turn at 40,000/s, for 11 s each after 4 s of warm-up (09309e8b4, heaps of 6 GiB). `verify` passed all 4.0 million requests, and every operation was answered.

| pair | `local-rush`: p50, p99, p99.9; cores | `large-plans` | stolen cores |
|---|---|---|---|
| 1 | 87, 261, 320; 16.3 | 83, 98, 105; 16.5 | 2.9, with the generator 153 ms late; 0.1 |
| 2 | 82, 94, 102; 15.7 | 83, 161, 448; 15.4 | 0; 0 |
| 3 | 82, 146, 433; 14.1 | 83, 170, 456; 14.8 | 0; 0 |

**The goal is still not shown.** The only two undisturbed runs differ by 3%, and the medians by 10%. Each of the last three runs, of either workload, had verdicts of about 0.5 s without stolen time.
They began at about 2.5 million stored plans, and I did not trace them. The small heap is one suspect.

## The outside checker's false alarm

The outside checker reported `needless_exclusion` on this profile. It knows only cells of the full resolution, and takes an H3 parent for one more cell, which no flight reserves. So it does not see
the freezes. Three runs of 5,604 plans on three regions, at fd3020e6, confirm that. The last two cut each freeze to its 900 busiest tiles, so that it fits a request in either form.

| freezes | excluded | `skyway verify` | outside checker |
|---|---|---|---|
| whole, as parents | 6.94% | passed | 350 `needless_exclusion`, and no accepted `freeze` conflict |
| 900 tiles, as parents | 7.07% | passed | 354, and likewise |
| the same 44,100 cells, listed | 7.01% | passed | passed, with 352 `freeze` conflicts |

The verdicts are right, and nothing was changed. The profile needs parents, because its freeze would be 8 MB without them, so only `skyway verify` can check it.

## Merging stored parts

`skyway merge-parts` replaces a group by its union, so the parts hold every triple of the new plan, and it passes freezes and the limit on old windows. A union has no `flight_parts` and
can be cleared, so an incomplete group is never merged. Parts without links, and closures, are related only by reference and shape; two imports of one zone share `NAME (i/n)`, and cancelling
their union would open both. They therefore need `--confirm`. A merged constraint starts at most 30 minutes ago, because no single part holds it.

A stored fixture cannot stay airborne, so `test_merge_parts.py` lets 0.2.0 and 0.3.0 write the data in each run.
