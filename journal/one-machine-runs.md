# Release 0.4.0 on one machine

## Problem

The release's headline had three pairs of runs, of which only the last was checked. The `rush` had never been compared with 0.3.0, and the
figures for Ratis and for isolation came from earlier releases.

## Method

Twelve secure, unprivileged nodes, the emulator (MTU 1,500) and the outside generator shared a virtual machine with 32 cores of AMD EPYC. Each series had
its own machine. Heaps were limited to 7 GiB, and the warm-up was the default. Unless stated, a load lasted 30 s, and latencies omit its first 10 s. CPU seconds are those of all nodes
during the whole load. The histories were checked together after the last run: eight checks took 85 s in parallel, where each takes minutes alone.

## First series: `rush`, seed 7101, 4fc681029 against 9e396532

All eight runs passed. The rows are in the order of the runs. Of the plans, 95.2% were admitted and 4.8% excluded; 6.5% of the operations were reads.

| build | p50 | p99 | p99.9 | refusals | CPU s | cores: partitions, API, protocol, log, store | stolen cores |
|---|---|---|---|---|---|---|---|
| 0.3.0 | 754 | 22,980 | infinite | 385,072 | 805 | 9.1, 5.3, 2.6, 0.6, 1.6 | 0.6 |
| 0.4.0 | 84.3 | 392 | 471 | 0 | 532 | 8.2, 3.5, 3.3, 1.0, 0.9 | 0.29 |
| 0.4.0, two pinned cores a node | 87.1 | 112.6 | 133 | 0 | 373 | 5.9, 2.2, 2.0, 0.6, 0.7 | 0.01 |
| 0.3.0 | 86.6 | 268 | 532 | 0 | 636 | 9.9, 4.4, 3.5, 0.9, 1.3 | 0.05 |
| 0.4.0 | 81.5 | 95.6 | 105 | 0 | 525 | 8.1, 3.4, 3.2, 1.0, 0.8 | 0.03 |
| 0.4.0 at 60,000/s for 20 s, seed 7102 | 3,982 | 22,707 | infinite | 1,197,295 | 686 | 6.5, 5.8, 2.5, 0.5, 0.8 | 1.6 |
| 0.3.0 | 88.4 | 335 | 475 | 0 | 634 | 9.8, 4.4, 3.4, 0.9, 1.3 | 0.03 |
| 0.4.0 | 82.2 | 98.6 | 118 | 0 | 544 | 8.5, 3.6, 3.4, 1.0, 0.9 | 0.09 |

- The two pairs in which 0.3.0 kept up give 0.83 and 0.86 of its CPU time. The target was 0.5.
- The p99 of 392 comes from the run's last 5 s; no earlier second was above 108. Its cause was not traced.
- At 60,000/s the cluster was overloaded from the first second, and answered 38,800 operations a second. 26 cores were busy, and no thread used more than a quarter of one, so the limit is the machine and not one thread.

## Second series: `local-rush`, seed 7103, 2d1562d97 against 9e396532

All ten runs passed. Of the plans, 94.2% were admitted and 5.8% excluded; 7.0% of the operations were reads. Only the run at 100,000/s had refusals.
The three runs of [Ratis](total-order-baseline.md#release-040) followed the first, sixth and last rows.

| build | p50 | p99 | p99.9 | CPU s | cores: partitions, API, protocol, log, store | stolen cores |
|---|---|---|---|---|---|---|
| 0.3.0 | 80.0 | 112.1 | 153 | 597 | 8.4, 4.3, 3.7, 1.0, 1.4 | 0.08 |
| 0.4.0 | 80.7 | 93.3 | 100.5 | 421 | 5.3, 2.8, 2.5, 0.9, 0.5 | 0.02 |
| with a flush interval of 6 ms | 84.5 | 96.5 | 103.5 | 396 | 5.5, 2.9, 2.3, 0.8, 0.6 | 0.02 |
| with all defaults of two processors, unpinned | 87.7 | 105.5 | 119 | 365 | 5.4, 2.5, 2.2, 0.8, 0.6 | 0.01 |
| pinned to two cores a node | 85.9 | 100.3 | 110 | 308 | 4.6, 2.0, 1.8, 0.6, 0.4 | 0.01 |
| 0.3.0 | 78.6 | 97.0 | 128 | 562 | 8.1, 4.1, 3.7, 1.0, 1.2 | 0.02 |
| 0.4.0 | 80.5 | 93.2 | 100.7 | 411 | 5.7, 3.0, 2.7, 0.9, 0.5 | 0.01 |
| 0.4.0 at 100,000/s for 15 s, seed 7105 | 7,280 | 20,960 | infinite | 670 | 6.4, 6.9, 2.8, not recorded, 0.6 | 0.02 |
| 0.3.0 | 78.8 | 95.5 | 113 | 565 | 8.0, 4.2, 3.8, 1.0, 1.1 | 0.03 |
| 0.4.0 | 82.0 | 96.4 | 105.6 | 472 | 6.7, 3.5, 3.2, 1.0, 0.6 | 0.49 |

- The pairs give 0.71, 0.73 and 0.84 of 0.3.0's CPU time; the last had stolen time. The p99 misses 92 ms by 1 to 4, and the p99.9 meets 105 in two runs of three.
- On a quiet host 0.3.0's steady p99 is nearly as good, and its p50 is 1 to 3 ms lower. Its first 5 s had a p99 of 156 to 428 ms, against 98 to 99.
- At 100,000/s the machine was 28 cores busy, and 44,700 operations a second were answered, beside 1.1 million refusals after the warm-up. The API threads' share rose from a fifth
  to over a third. The generator was 356 ms late at p99. The highest rate that has been seen to hold is 40,000/s; no rate between that and 60,000 was run.

### Why two pinned cores cost less

Each step adds to the previous one, and is one run. The default's two quiet runs differ by 10 CPU seconds.

| step | CPU s saved, of 416 | p99 |
|---|---|---|
| a flush interval of 6 ms instead of 3 | 20 | + 3 |
| `-XX:ActiveProcessorCount=2`: one deciding and one API thread, two collector threads, a young generation of 96 MiB | 31 | + 9 |
| affinity | 57 | − 5 |

Half of the gain is affinity, which lowered every kind of thread by 15 to 20%. A node that has its own machine gets that already, so it is a cost of sharing one host and no default can gain it.
The other half costs 12 ms at the p99, and leaves one deciding thread at 0.55 of a core. The defaults therefore stay. Pinning 0.3.0 was not measured, so 308 against 562 is no fair ratio.

## Third series: 60 s of `large-plans` and `local-rush`, seed 7106, 5fa053814

The two workloads alternated on one build at 40,000/s. A load lasted 70 s, and latencies cover its last 60 s, or 2.23 million plans. No run had a refusal or an undecided plan.
The three runs of `local-rush` passed the check; 95.3% of the first one's plans were admitted and 4.7% excluded. **The runs of `large-plans` are unchecked**, because the checker does not expand H3 parent cells.
A script took their latencies from the histories. On `local-rush` it agrees with the checker within 0.1 ms.

| workload | p50 | p99 | p99.9 | highest p99 of one second | CPU s in 70 s | stolen cores |
|---|---|---|---|---|---|---|
| `large-plans` | 81.9 | 97.3 | 109.8 | 110 | 1,218 | 0.12 |
| `local-rush` | 81.6 | 97.2 | 160.3 | 186 | 1,183 | 0.07 |
| `large-plans` | 81.1 | 94.6 | 105.4 | 111 | 1,095 | 0.01 |
| `local-rush` | 81.0 | 95.9 | 113.2 | 144 | 1,077 | 0.02 |
| `large-plans` | 81.9 | 98.6 | 121.5 | 128 | 1,166 | 0.25 |
| `local-rush` | 80.7 | 93.4 | 101.9 | 102 | 1,045 | 0.01 |

- One very large plan a second changed the p99 by 0%, −1% and +6%, so each pair meets the target of under 10%. The third pair's `large-plans` lost 4.6 cores to the host in one second.
- Over 60 s, `local-rush` misses the p99 of 92 ms by 1 to 5, and meets the p99.9 of 105 in one run of three.
- The seconds with 186 and 144 were in the last 5 s, at about 2.5 million stored plans. In both runs the disk's write time was highest in the last second. The cause was not traced.
- The first run had a second with a p99 of 580 during the warm-up, which also had a collector pause of 93 ms.
- A planned run of `rush` for 70 s was omitted for lack of time.

## Isolation

Twelve regions were not run again. One run at af41030dd had three regions at 3,000/s on eight cores of a Xeon, which a test suite also used. The warm-up was limited to 25 s, the loops lasted 8 s,
and 0.04 cores were stolen. `verify` passed, and no operation of the other operators was refused or unanswered. The two loops of plans, which cannot be verified, were omitted.

| loop | the others' p99 on that node | elsewhere | target of +10% and +5% |
|---|---|---|---|
| quiet phases: median, and range | 52.8, 52 to 77 | 57.9, 56 to 68 | |
| listings | 56.4 | 58.1 | met |
| dry runs | 55.4 | 57.2 | met |
| occupancy | 58.4 | 60.0 | missed |
| inquiries | 66.0 | 62.8 | missed |
| alternatives | 56.9 | 59.4 | met |
| feed replays | 64.2 | 60.5 | missed |

The misses lie within the range of the quiet phases, so this run neither shows the target nor refutes it.

## Not measured

- The first two series precede 4a94597ff, which changed the API's event loops. The third precedes two fixes, of latest plan reads and of sessions after a restore.
- `rush` and 0.3.0 were not run for 60 s. The [stalls of 0.5 s](large-plans.md#effect-on-the-rush) began at about 2.5 million stored plans, which the third series reached only in its last seconds.
- The manual's figures for conflicts, links and single calls are those of earlier commits of this release, and were not repeated. [Heavy workloads](conflict-workloads.md) has later, unchecked runs of `large-plans`, `bookings` and `long-routes`.

## Figures removed from the manual

Isolation, with a release before 0.4.0: the other operators' p99 in one unchecked run at 20,000/s.

| loop | on that node | elsewhere |
|---|---|---|
| none: median, and range, of the quiet phases | 81, 80 to 86 | 91, 90 to 96 |
| listings | 82 | 93 |
| large dry runs | 84 | 91 |
| occupancy reads of a million entries; inquiries; alternatives | 81 | 90 |
| 1,000 feed replays | 90 | 91 |
| plans of 10,000 scattered cells | 364; 82 in another run | 97; 92 |
| a flood of large plans | 84 | 92 |

The chart of latency against rate beside Ratis, also of an earlier release, is `docs/latency.svg` in 603c0b44d.
