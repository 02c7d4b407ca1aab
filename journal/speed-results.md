# The rush after the speed work of 0.5.0

**Every target is missed.** On twelve machines of 4 cores the p99 at 40,000 operations/s fell by a fifth, and with two starved machines by two fifths. The CPU time fell by 4%. Times are in ms, and the floor is 69 at the median and 88 at p99.

| | 0.4.0 | 0.5.0 | target |
|---|---|---|---|
| p99 at 40,000/s, 60 s | 199; 148; 169 | 142; 130; 130 | |
| the same for ten minutes | not run | 159 | 110 |
| with two starved machines | 336; 214; 304 | 180; 155; 173 | 130 |
| highest rate with a p99 of 180 and no refusal | 40,000/s in two sets of three | 40,000/s in all; 60,000/s in the traced run | 100,000/s |
| a node's cores at 40,000/s | 1.35; 1.32; 1.46 | 1.23; 1.34; 1.40 | 0.7 of 0.4.0, on one machine |

## Runs

Commits 0bcf13ce and d435b2a8 ran as deployed, by [the earlier method](time-table.md#repeating-it), on seven sets of twelve unselected machines with seeds 5930 to 5936. Each set had twelve generators of the new build, so with Reno, on four machines.
All sets got a newer EPYC than the earlier table's, and quieter hosts, so compare only within a set. Sets 0 to 2 ran both releases, once each. A release's five loads followed each other on the same nodes and data, so a later load inherits an overload.
The mix was 83% flights, 6.4% amendments, 3.7% cancellations, 0.3% constraints and 6.4% reads, and 4 to 6% of the verdicts were exclusions. `--starve los-angeles minneapolis` takes half of each processor in bursts of 4 ms on average. `skyway verify` checked every load.

Each cell is p50, p99, the share answered if it is below all, and the mean machine's stolen cores. These are all the runs.

| set, in order | 40,000/s, 60 s | starved, 30 s | 60,000/s, 20 s | 80,000/s, 15 s | 100,000/s, 10 s |
|---|---|---|---|---|---|
| 0: 0.4.0 | 96, 199, 0.25 | 114, 336, 0.33 | 119, 405, 0.24 | 244, inf, 82%, 0.20 | 284, inf, 83%, 0.21 |
| 0: 0.5.0 | 93, 142, 0.26 | 103, 180, 0.42 | 104, 192, 0.38 | 149, 1,023, 99.5%, 0.45 | 195, inf, 93%, 0.41 |
| 1: 0.5.0 | 93, 130, 0.21 | 98, 155, 0.19 | 101, 208, 0.12 | 154, inf, 95%, 0.13 | 186, 5,370, 99.2%, 0.26 |
| 1: 0.4.0 | 92, 148, 0.13 | 101, 214, 0.13 | 105, 264, 0.10 | 158, inf, 98%, 0.11 | 330, inf, 67%, 0.20 |
| 2: 0.4.0 | 94, 169, 0.36 | 107, 304, 0.22 | 114, 520, 99.3%, 0.18 | 202, inf, 87%, 0.14 | 1,224, inf, 67%, 0.18 |
| 2: 0.5.0 | 89, 130, 0.14 | 101, 173, 0.17 | 104, 225, 0.17 | 129, 316, 0.18 | 859, inf, 67%, 0.21 |
| 3: 0.5.0, 600 s | 95, 159, 0.19 | | | | |
| 4: 0.5.0, traced; 60, 30 and 20 s | 92, 154, 0.24 | | 97, 177, 0.21 | 108, 229, 0.14 | |
| 4: new nodes, Dallas killed | 97, 180, 0.25 | | | | |

The killed node was healthy after 19 s. Sets 5 and 6 alternated new clusters at 40,000/s for 20 s, and answered everything:

| load | p99: 0.4.0 | 0.5.0 | cores: 0.4.0 | 0.5.0 | stolen: 0.4.0 | 0.5.0 |
|---|---|---|---|---|---|---|
| `percolation` | 170 | **186** | 1.31 | **1.39** | 0.36 | 0.55 |
| `dense-conflicts` | 188 | 167 | 1.56 | 1.47 | 0.43 | 0.41 |
| `long-routes` | 307 | 186 | 1.76 | 1.66 | 0.31 | 0.33 |
| `rush` with 0.5% loss between nodes | 207; 183; 184 | 166; 174; 159 | 1.35; 1.36; 1.29 | 1.35; 1.34; 1.31 | 0.35; 0.24; 0.10 | 0.31; 0.39; 0.13 |

So `percolation` was slower in its one pair, with more stolen time. One lossy run of 0.5.0 had a p99.9 of 1,076, which was not traced.

One unverified pair of `bench features --regions 1` ran at the same time on four cores each of a busy machine. Over its 52 calls with all three interfaces, the geometric mean of 0.5.0's time over 0.4.0's was 0.97 for gRPC, 0.97 for HTTP and 0.99 for the Java client.

## Where the time goes now

Set 4, beside run 7 of [the table before](time-table.md#phases). The machines' columns are the 6th, 11th and 12th node at 40,000/s.

| phase | before: median | slowest 1% | 40,000/s: median | slowest | machines' medians | machines' p99 | 80,000/s: median | slowest |
|---|---|---|---|---|---|---|---|---|
| generator's lateness | 0.9 | 25.8 | 0.6 | 0.8 | 0.6; 0.6; 0.6 | 6; 7; 7 | 0.6 | 1.0 |
| steering and retries | 0.0 | 0.7 | 0.0 | **50.6** | 0; 0; 0 | 0; 57; 66 | 0.0 | 8.0 |
| network and API poll | 4.8 | 39.7 | 2.8 | 7.2 | 2.7; 3.4; 3.5 | 14; 18; 39 | 2.9 | 5.7 |
| queue for filing | 0.7 | 20.0 | 0.4 | 2.0 | 0.3; 0.5; 0.6 | 5; 6; 47 | 1.2 | 22.1 |
| filing | 0.0 | 0.6 | 0.0 | 1.9 | 0; 0; 0 | 0; 0; 127 | 0.0 | 15.1 |
| protocol poll | 0.8 | 3.9 | 0.8 | 2.0 | 0.9; 1.8; 1.9 | 3; 5; 33 | 1.1 | 5.1 |
| stamp or forward | 0.0 | 6.4 | 0.0 | 3.0 | 0; 0; 0 | 0; 0; 25 | 0.0 | 2.6 |
| emulated round trip | 68.0 | 72.1 | 68.0 | 69.4 | | | 68.0 | 67.8 |
| entry: pacing, network, poll | 5.9 | 10.9 | 5.0 | 6.9 | 5.4; 9.0; 12.1 | 18; 21; 24 | 6.0 | 13.1 |
| voter's sync | 2.4 | 2.8 | 1.6 | 2.9 | 2.6; 3.2; 3.4 | 9; 16; 19 | 2.7 | 4.5 |
| vote: pacing, network, poll | 4.3 | 16.9 | 3.4 | 6.9 | 3.2; 4.6; 5.3 | 13; 24; 112 | 4.4 | 12.4 |
| watermarks | 0.0 | 3.2 | 0.0 | 4.5 | 0; 0; 0 | 0; 0; 42 | 0.0 | 15.7 |
| queue for deciding | 1.9 | 29.0 | 1.5 | 6.2 | 1.2; 2.0; 2.1 | 6; 8; 213 | 2.7 | **45.3** |
| deciding | 0.2 | 12.0 | 0.1 | 2.8 | 0.1; 0.1; 0.2 | 4; 7; 114 | 0.4 | **35.4** |
| queue for the answer | 1.1 | 15.3 | 0.6 | 4.3 | 0.5; 0.7; 0.7 | 5; 7; 105 | 1.9 | **32.6** |
| answer and network | 3.4 | 33.2 | 1.4 | 4.9 | 1.5; 1.8; 2.0 | 17; 19; 19 | 1.4 | 4.5 |
| **whole plan** | **105** | **293** | **92** | **177** | | | **107** | **291** |

Half, 90% and all of the machines had decided a typical plan 86, 94 and 98 after its stamp, and 92, 103 and 118 at 80,000/s.

| percent of the mean machine | computing | kernel | sending | stolen | idle | runnable |
|---|---|---|---|---|---|---|
| before, 40,000/s | 27 | 8 | 14 | 19 | 32 | 39 |
| 40,000/s | 26 | 8 | 19 | 6 | 41 | 18 |
| 80,000/s | 40 | 11 | 22 | 3 | 24 | 54 |

A log write was outstanding for 14 to 29% of the time. A plan has 2,120 bytes on the peer links instead of 2,440, but all machines still receive 3.6 packets and send 2.8 for it.

## Each change's own gain

| entry | gain by itself |
|---|---|
| [one pool of threads](run-to-completion.md) | A quarter fewer context switches. On separate machines, within the noise (below) |
| [stalls and handoff](stalling-nodes.md) | Simulated only: the longest verdict after a stall of 100 ms falls from 430 to 210 |
| [peer links](link-cost.md) | 14% fewer bytes, and a fifth fewer syncs |
| [requests](request-path.md) | 7 to 16% of the API's CPU time |
| [index](lane-bounds.md), [the rest of a replica](replica-omissions.md) | 4 to 7% of the engine's time; 8% of a replica's |
| [heap](heap-growth.md) | 40% less time in pauses |

Before the pool landed, two sets alternated 6ad992e9 with and without it. The p99 at 40,000/s was 131 without, 161 with and 211 without in one set, and 262 with and 259 without in the other, on the same CPU time. At 75,000/s they answered 82, 79 and 92%, and 100 and 91%.
A further thread that joined after 0.2, 0.67 or 3 commit intervals gave a median interval's p99 of 253, 239 and 251. Only each set's last nodes were verified. Those runs showed an overload raising the peer bytes by 60%, which [the links](link-cost.md) then reduced.

## What stands in the way

1. **At 40,000/s, steering now sets the p99.** 79% of the traced run's slowest plans were steered, and the round trip to the other region is 51 of their 89 ms above the floor. In the ten-minute run no host withheld more than 0.4 cores, yet 8.6% of the plans were steered, with a p99 of 173.
   Seattle's p99 was 119 and Chicago's 120. The signal's new stall term is the first suspect, but no run had it off. Any steered share above 1% costs a round trip at p99, so a node should steer only when its own p99 is worse than that. I expect about 125 from this; it was not tried.
2. **The median is 23 above the floor,** of which 13 are four crossings of the tunnel and the pacing. Even the quiet regions' p99 is 115 to 130. A p99 of 110 needs less of both, and the tunnel belongs to these machines.
3. **Every replica still takes 13 to 17 µs for a plan.** Two designs of the index and four omissions gained about a tenth together. At 80,000/s a node takes 2.0 to 2.2 cores and the tunnel 0.8, and machines refuse requests from about 3.1 busy cores on.
   100,000/s with a p99 of 180 needs about a third less work. The one design that omits so much, fewer evaluators, would end each region's own deciding.
4. **Checkpoints coincide with 62% of the slowest plans at 80,000/s,** and compilation with 19%. The store's threads now have a larger share of a full processor, which may contribute. [A wider warm-up](jit-warm-up.md) showed no gain.
