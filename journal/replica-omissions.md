# What a replica can still omit

## Problem

Every replica decides and stores every plan, which is over half of the cluster's CPU time. The target was 0.7 of 0.4.0's. [Two rounds of tuning](replica-path.md) had gained little.
This entry covers everything outside the index. **Its changes save 8% of a replica's time in the rush, so they miss the target.** The store's threads take 42% less, and the deciding threads only 2 to 4%.

## Method

[A driver](replica-driver.patch) runs `EventPublisher`, four workers with their inboxes, and four disk stores in virtual time. It has twelve streams, 37,400 plans/s of which 4% are its own, and a shard map from a sample.
Figures are µs of CPU time for each of the last 1.5 million of 2.5 million plans of the rush, on a shared AMD EPYC. *Store* includes RocksDB's threads.

One build took 9 to 20 µs on the workers, depending on the machine's other load. Stolen time was not recorded. So two builds always **share one core**, which repeats to about 1%, and only the two figures of a pair can be compared.
Equal inputs gave equal digests in every pair.

A real follower (two nodes, 15,000 operations/s, a million live plans) took 14.7 µs on its partition threads and 2.3 on the store's. Its profile had the driver's shape.

**The bug fixes since 0.4.0 cost about 1%:** 11.58, 0.85 and 1.91 µs for workers, publisher and store became 11.71, 0.89 and 1.96. On separate cores the same builds had differed by 25%.

| 4983c1d4, share of the replica's time | % |
|---|---|
| the index: prefetching, appending, the guard and exact checks | 32 |
| footprints, their records and quotas | 17 |
| the store's threads | 15 |
| registering and committing attempts | 11 |
| deciding and applying, with the store's append | 10 |
| votes between partitions | 4 |
| the publisher | 4 |
| each step's timers and status, and the rest | 7 |

## Changes

| change | its own gain |
|---|---|
| **A checkpoint decodes almost no plan.** The engine passes a list of zones and days, instead of [one word](id-runs.md#zone-hints), so amendments, cancellations and flights between metros have one too. The ids come from rows of five words. The batch's id table and signatures are built only when a lookup needs them | store 2.07 to 1.62, and 2.42 to 1.71; workers unchanged |
| **Terms are sorted, not collected.** Pairs of a key and a position get a radix sort, instead of three objects for each list. The image's summary no longer merges a tree for each chunk | store 2.66 to 2.00 |
| **Fewer lists and lookups for an attempt.** Open entries are in a ring instead of a hash table. A decision prefetches only its row. A network's partition builds no areas for other partitions' ordinary cells | workers 17.11 to 16.46; publisher 1.34 to 1.15; 240 of 2,600 allocated bytes |
| **The retained log is in arrays of 4 MiB,** which the collector never copies, and so are the store's recent operators | see [below](#what-the-collector-copies) |

**Costs.** The first lookup by id in a batch that had none inserts all its plans, which is about 50,000 in the rush, under the batch's lock. The log's pool keeps up to 8 MiB free, and more while its slabs are partly used.
No stored format changed, and a checkpoint has the same keys as before, except that a late plan now joins its term's list.

These pairs are 4983c1d4 and the tree with all four changes, without the index's. The others than the rush have 500,000 plans, so their code is not fully compiled.

| workload | workers | publisher | store | sum |
|---|---|---|---|---|
| `rush` | 17.76 to 17.39 | 1.36 to 1.13 | 2.94 to 1.71 | -8% |
| `long-routes` | 20.48 to 20.18 | 1.50 to 1.19 | 4.02 to 1.83 | -11% |
| `bookings` | 18.58 to 18.53 | 1.23 to 1.17 | 2.64 to 1.82 | -4% |
| `percolation` | 14.54 to 14.07 | 0.93 to 0.92 | 1.39 to 1.16 | -4% |
| `large-plans` | 16.24 to 16.09 | 1.14 to 1.09 | 1.92 to 1.54 | -3% |
| `dense-conflicts` | 16.55 to 16.84 | 1.04 to 1.07 | 2.02 to 1.58 | -1% |

Each is one pair. Three real nodes took 175,325 plans with a kill and a pause, and `verify` passed. The simulator passed 120 new seeds after the first and the fourth change, and 100 after all.

## What the collector copies

A follower allocates about 2,200 bytes for each plan outside replication, 350 of which become index. In a steady rush 4 to 8 MB survive a young collection, which takes 6 to 12 ms: the plans in flight, and a running checkpoint.
The 20 to 90 MB of the first collections include buffers that grow with the rate and are then copied twice. The log keeps 8 s of entries, which is 50 MB at 40,000/s, and up to 32 MiB of each stream while a peer lags.
So one slow node would lengthen the pauses of the others; that case was not measured.

A real follower at 15,000 operations/s had 47, 24, 30 and 21 MB of new survivors in its four collections under load, and has 45, 20, 3 and 9 now. That is one run each, and the newer build has other changes too.
The pauses, of 14 to 35 ms on one busy core, differ too much to compare. **The first two collections are hardly smaller,** and what they copy was not identified. The index's first arrays and the batches' buffers are candidates.

## Ten minutes

The driver ran 20 million plans, with the first and the fourth change, on a heap that grew to 8.6 GB. That run had its own core only partly, so its shares are more reliable than its times.

- The workers' cost showed no trend beyond the machine's noise: 17.0, 17.2, 16.7, 13.8, 16.4 and 18.4 µs in turn. The guard's reads of counters rose from 2 to 5% of it.
- The store took 3.0 to 4.3 µs, or a fifth of the workers' time instead of a seventh. Bookings over more days make more lists, which took 39% of its threads; that led to the sort. RocksDB's compactions start after 80 s, and add 0.7.
- Merges of id runs stayed at 13% of the store's threads. Survivors rose from 5 to 8 MB.
- The heap grew by a marking cycle about every 25 s of traffic. Each adds one young pause and two short ones.

None of this explains a p99 of 165 to 237 ms, as against 113 to 148 over one minute.

## What failed

Each row is one pair, and most are upper bounds that no real design would reach.

| experiment | workers, µs |
|---|---|
| All four passes over a plan (entry, closing, commit, append) in one step, with warm caches | 12.58 to 11.44 |
| Two passes, as if a node held other streams' entries until they close, and their commits until they can be applied | 12.47 to 11.56 |
| A young generation of 4 MiB, which bounds what fewer objects could save | 12.70 to 11.55 |
| One worker, and a step only every 10 ms: 220 steps a second instead of 3,200 | 12.29 to 11.65 |
| One partition instead of four | 10.53 to 9.05; publisher 0.76 to 0.63; store 1.43 to 1.26 |
| Two partitions instead of four, after the changes | 18.68 to 17.49; publisher 1.25 to 1.19; store 1.94 to 1.76 |
| The default inlining limits and traps | 9.38 to 9.17 |
| Prefetching further ahead of allocations | 11.69 to 11.68 |
| No other writes between steps, instead of 512 KiB | 9.91 to 9.90 |
| Arena chunks of 64 MiB, because the headers of all aligned chunks share one cache set | 13.23 to 12.79, but the profile shows that as fewer first touches of pages |
| Prefetching the next rows, and computing a box's lanes once for each reservation | 18.24 to 18.21 |

Holding entries back was not built. Its bound is 7%, a queue of held entries would cost part of that, and it moves their work into the latency of the node's own plans.

**Wrong guesses.** I expected the small steps, and the caches that cool between them, to explain real nodes' 18 µs against the driver's 12. The steps are about 5%, and other writes between them changed nothing. The host can explain the rest: the driver itself took 9 µs and 20 within one hour.
I expected the log's list of free chunks to overflow at each checkpoint, but the log drops entries smoothly. And 5% of the driver's profile in `memset` was the first touch of a growing heap.

## What stands in the way

No part outside the index has over 13%, and no function over 3%. The bounds above overlap, so they would not add up to 30%. The store's threads now mostly copy, sort and write.
What is left in one piece is the price of four partitions (7% above two, which leave less room for uneven traffic and costly plans), and footprints (11%), whose decoding resisted [earlier attempts](replica-path.md#what-failed).

## Flights without the national network's shard

This is on paper only. A flight that uses a corridor has a part in the partition of the corridor's whole network. So one shard gets 8% of the rush, and [is full at 140,000 operations/s](separate-machines.md#next-bottlenecks).

**Design.** Let the rare plan, the constraint, go to the flights.

1. Each corridor gets a *home*, the zone of its first cell. A flight goes to the homes of its corridors, which mostly lie in partitions that it touches anyway. The home indexes the corridor's use.
2. A corridor constraint goes to the network's partition, as today, and to the homes of the corridors that it names. At a home it *claims* those corridors in its slots, from its position until it is excluded or replaced.
3. The filing node adds the network's zone to a plan that uses a claimed corridor and slot, or whose target does, by the claims that its region knows.
4. A home that finds a lower claim on a plan without that zone waits for the claim's verdict. If the claim stands, it votes that the attempt is void. The plan is stamped again with the zone, as after a missing part.

**When a constraint arrives,** each home waits for the lower undecided flights in the claimed slots. Its vote then lists the active ones, with their positions. The network's partition adds them to its index and its store,
and solves the component. Corridors that earlier constraints link to these are claimed already, so it has their flights. All higher plans in those slots come to it by rule 4.

**Why verdicts stay equal.** The corridor rule for a flight reads only the constraints that name its corridors in its slots. Without one, the corridor is in no component, and the rule passes. With one, the network's partition knows every
lower active flight of the component's corridors, from the votes or from rule 4, so it finds the same failure and the same core. A void vote depends only on positions and verdicts, so all regions cast it, and void attempts have no effect.
Two plans that touch one corridor share its home, which keeps their real-time order. Digests count a plan at its home zone, so they do not change.

**Costs.** A constraint takes one more exchange of votes. One for 28 days on a busy corridor imports up to millions of flights, which needs slices and a limit on their memory. A flight that races with a claim takes a second round trip.
The new vote, the imported flights and the routing need a cluster version.

**Expected gain.** In 60 s of the rush at 40,000/s, 191,019 flights used a national corridor, and 963 constraints named one. An earlier constraint, of any verdict, named a corridor and slot of 43% of those flights.
So the shard's entries would fall to 43%, and the bound would rise from 140,000 to about 320,000 operations/s, less the cost of the imports. Opening a corridor cannot break an access constraint, so only closure constraints need claim.
They met 27% of the flights, for about 500,000/s. With one shard, the 3.6% of the plans that have three partitions would often have two, which saves 2 to 4% of a replica's time.
