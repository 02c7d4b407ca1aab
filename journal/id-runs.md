# Ids in sorted runs, and why the terms stay eager

## Problem

In a node's profile the store took 4.5 µs for each operation on every replica, and 0.8 more on the deciding thread. The target was 1.3 µs in all, in a rush that does not end. **It is missed: the store now takes 3.1 to 3.7 µs.**

That profile lacked two costs. RocksDB's compactions start only after 16 checkpoints, and then take 1 to 2 µs a plan, mostly for the key of each id.
And since [a fix of the salvage](bug-salvage-resends.md), every bare cancellation was looked up in the store. Lookups by id took 10% of a follower's deciding threads, and 13% of a receiver's.

## Options

| option | result |
|---|---|
| Index the terms after the peak | It is the same work later, and the tail grows in a lasting rush. Not built. |
| A summary of the terms for each block | It still needs each plan's zones and days, whose decoding costs more than the lists. Reasoned. |
| Ids in packed RocksDB values, joined by its merge operator | Either a bucket grows with the history, or a lookup reads one for each epoch. Reasoned. |
| **Own sorted runs** (325339be) | An entry has 16 bytes, and a merge is a sequential pass. A second entry under the reference's hash replaces the 4,096 lists of reference groups. It costs four classes of index code that a library had supplied. |
| Encode each list as its plans arrive (dfffd192) | No gain beyond the noise: 2.90, 2.58 and 2.47 µs against 2.95, 2.79 and 2.42. Kept, because it is shorter. |
| **No lookup for a cancellation of one recent plan** | An earlier attempt would lie above that target, and still have its row. A cluster with damaged zones in its history, and a cancellation of several plans, keep the lookup. Its gain was not measured alone. |

A run keeps 38 bits of an id's hash, so a hit is confirmed by reading the plan. It has a Bloom filter, because a year's entries do not fit the page cache, and a deciding thread looks up absent ids.
The checkpoint stores only the last run's number. A file's name says which numbers it covers, so a start can delete whatever a crash has left.

## Measurements

`StoreBenchmark` copies 4 million decided plans of the local rush into four stores, with a checkpoint every 50,000 plans of each. It ran on three cores of a busy virtual machine, whose stolen time was not recorded.
The old build is b178992b, which also lacks c714691c's faster decoding of reservations. Three alternating runs, in µs:

| | old | new |
|---|---|---|
| calling thread, CPU for each plan | 0.60, 0.53, 0.47 | 0.63, 0.58, 0.51 |
| store threads, now with the merges | 3.28, 2.84, 2.49 | 2.90, 2.58, 2.47 |
| RocksDB's threads | 1.28, 1.11, 1.00 | 0.18, 0.17, 0.16 |
| **all** | **5.16, 4.48, 3.96** | **3.71, 3.33, 3.14** |
| all, in one store, as after 7 minutes of the rush; one run | 5.06 | 3.14 |
| a plan by id | 32, 25, 22 | 12, 12, 11 |
| an absent id | 7.3, 5.2, 5.5 | 2.8, 2.5, 2.0 |
| a page of one operator's plans | 3,681, 2,885, 2,688 | 3,974, 3,720, 2,798 |
| a page of one reference's plans | 757, 501, 559 | 933, 632, 508 |
| bytes of disk for each plan | 244 | 229 |

Three nodes of 325339be at 15,000 operations/s had 2.1 to 3.1 µs on their store threads, and `verify` passed their 701,790 plans. Neither a cold page cache nor a history of over 4 million plans was measured.

## What remains

The store threads' profile: terms 67%, of which decoding the plans is 26 points, finding zones and days 15, and writing the lists 12; runs and merges 20%; blocks 6%; replacements 4%.
Copying and hashing the bytes would take about 0.4 µs. The engine has each plan's tiles and periods already, so passing them to the store could save about 1 µs. A restore, which runs no engine, would then need its own way to compute them.

I expected the merges to be almost free. They take 0.25 µs a plan, about what the keys' JNI calls had taken, so the gain is nearly all RocksDB's compaction.

## Independent test

Three real nodes of 0.3.0 took 150,000 plans of `percolation`; one was killed and two were stopped. Each was then killed four times while 3060d4cd migrated its stores, at the sight of a run or of its temporary file.
Under load, one node was killed in four merges, and another's disk filled in three: it exited, failed to start while the disk was full, and rejoined afterwards. No directory was set aside.
`verify` passed 609,270 plans, and every stored plan was found by its id on each disk. Power loss was not tested.

`SalvageTest.readsReleasedFormat` is as strict as at fd3020e6: it compares the same digest, less one added change. `RetentionTest.findsCancellationWhoseLostTargetIsSavedAgain` is narrower: it now records
damaged zones first. That matches the product only because every salvage that can lose a target records them.

## Zone hints

The engine has just decoded a plan when it indexes it. If the plan has only reservations, on one UTC day and in at most three zones, the engine passes those zones to the store in one word. The store derives the same keys from it.
A plan without a hint is decoded as before, so a restore needs nothing new. The store's threads went from 2.80 to 1.92 µs a plan, and the hint costs the deciding thread 0.1 µs.

Reading the zones from the index records would have cost that thread nothing. But a record has only its partition's tiles, and periods instead of days, so the keys would have differed.
Decoding the other plans, mostly amendments and flights between metros, is still a third of the store's time. [A list of zones and days](replica-omissions.md) later replaced the word.
