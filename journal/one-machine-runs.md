# Release 0.4.0 on one machine

## Problem

The release's headline had three pairs of runs, of which only the last was checked. The `rush` had never been compared with 0.3.0, and the
figures for Ratis and for isolation came from earlier releases.

## Method

Twelve secure, unprivileged nodes, the emulator (MTU 1,500) and the outside generator shared a virtual machine with 32 cores of AMD EPYC. Each series had
its own machine. Heaps were limited to 7 GiB, and the warm-up was the default. A load lasted 30 s, and latencies omit its first 10 s. CPU seconds are those of all nodes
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
- At 60,000/s the cluster was overloaded from the first second, and decided 38,800 operations a second. No thread used more than a quarter of a core: the machine was full.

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
