# Scaling across machines

## Problem

Shards had passed the simulator and had never run under load. The goal was 400,000 plans/s at a p99 of 110 ms on 1,000 small
machines. **It is missed:** 900 two-core nodes answered all of 300,000 operations/s and all but 0.03% of 400,000, at a p99 of 420 and
898 ms (see [the second round](#the-second-round)). In the first round, which the sections before that describe, 960 one-core nodes answered 70,000/s.

All figures are from separate virtual machines with 4 GiB a core, `--insecure`, and the reference delays from `--link-delays`.
Their speed varies by up to a factor of 2, their network is tunnelled through their own cores (2 ms a round trip), and the time
stolen from a 4-core machine rose from 0.07 to 0.4 cores within an hour. Each figure is one run of 10 to 50 measured seconds,
so the rule of three alternating runs was not met, and differences under about 20% mean little. Latencies are p99 in ms.
`docs/scaling.md` has the current figures, and at cd7baca those of the second round. [The third round](#the-third-round) measured secure nodes, and [the fourth](#the-fourth-round) 48 and 204 of them again.

## A packet costs more than a plan

An idle one-core node at the 2 ms flush interval used 60% of its core, most of it in the tunnel: about 45 µs a packet. The first
run of 48 such nodes collapsed at 4,000/s. The host seems to limit the whole machine, so a node saturates when its guest shows
0.8 cores, of which the process gets 0.5.

| change | effect |
|---|---|
| 8 ms flush interval alone | still collapsed at 4,000/s |
| No redundant frames on links under 15 ms | 10 to 30 redundant frames an operation fell to almost none. Tail-loss probes to a busy peer had counted as loss (3,381 of 3,395 retransmissions were spurious), and tripling the packets made the peer busier. |
| `bench run --http2`, and parts that keep to one area | requests and answers share packets; not measured alone |
| Sparse frames, and deferred votes that no client waits for | An idle node at 10 ms used 0.38 cores before. With them 6 ms is affordable. Not measured alone under load. |
| 12 ms in place of 6 ms, 96 nodes | 12,000/s: 2,884 to 817. 6,000/s: 206 and 288 to 1,859, in a run that began cold. |
| `cubic` in place of `bbr` | a wrong guess; it cured nothing |
| 1 MiB write buffer for HTTP/2 | changes of writability, which visit every stream, were 14% of a saturated API thread; gain not measured |

## The JVM on one core

Four clusters of 12 nodes ran side by side, with a 6 ms flush interval and a touched heap.

| collector, compiler | 1,000/s | 2,500/s | executor and protocol cores at 2,500/s |
|---|---|---|---|
| ZGC, C1 and C2, 60 s of warm-up | 176 | 212 | 0.16, and 0.10 for C2 |
| ZGC, C1 | 191 | 1,153 | 0.27 |
| Serial, C1 (chosen) | 134 | 192 | 0.26 |
| Serial, C1 and C2, 60 s of warm-up | 244 | refusals | 0.16, and 0.15 for C2 |

C2 was still compiling after three minutes. Giving it the lowest priority made things worse (p50 411 against 240 at 2,000/s), probably because
the node then stays in the slow profiling tier. Its code needs about half the CPU, so a node with hours of light traffic should
use it. The serial collector's full collections were not measured; no run filled the old generation.

## First touch of memory

Nodes and load generators stalled for 200 to 400 ms with idle cores. Touching new memory costs about 4 ms a megabyte here, and
ZGC grows its heap under load. With `-Xms` and `-XX:+AlwaysPreTouch` and huge pages, 48 4-core nodes at 10,000/s went from 177
(p99.9 393) to 101 (118). The second run was also warmer.

## The lead of a part

A part is stamped ahead so that it arrives above its stream's watermark. Each rejection used to add its lateness, so one stall
drove the lead to its limit. It now settles where 1 part in 64 is late. That did not help at first: 15 to 20% were still rejected,
all in one direction. The machines' clocks had drifted by up to 130 ms, and each shard group steers to its own median. With the
clocks set to within a few ms, rejections fell to 1%. Groups do not steer toward each other, so shards need NTP.

## A chain across shards

The `chain` profile first looked harmless, because it was no chain: its links had alternating home zones, so two nodes stamped
them, and their different leads reordered neighbours. With one stamping node, each link cost a local hop.

A shard whose attempt waits for exactly one shared attempt now evaluates it for both outcomes, and sends that *conditional
vote* before either commits. Each shard then walks the chain alone. Two clusters of 24 4-core nodes ran side by side:

| links/s | plain votes | conditional votes | mean wait for the residue |
|---|---|---|---|
| 600, cold | 367 | 173 | 29 ms, 0.1 ms |
| 2,000 | 2,998 | 117 | 596 ms, 0.1 ms |
| 5,000 | 5,562 | 115 | 794 ms, 0.1 ms |

So the chain broke below 600/s and now does not at 5,000/s, the highest rate tried. The 110 ms target is missed by 7 ms, none of
which is the chain's. A link with two blockers, or in a corridor formula, still costs a hop. These runs were not verified; the
simulator checks conditional votes.

## A hot pair of cells

| plans/s | result |
|---|---|
| 6,000 | 102 to 112 in each second |
| 8,000 | 18 to 20% refused or pending, in two runs; verification of the first passed |
| 8,000, after the two bounds below | all answered, p50 103, p99 about 4,700 |
| 4,000, on busier hosts | 133 |

Once a region is behind, each vote wakes all waiters of a full cell, and every late attempt asks for votes every 150 ms, so the
backlog fed itself. An evaluation pass now ends after 24 fruitless evaluations of shared attempts, and only the lowest 256
attempts ask. That stops the collapse, but a few percent of the plans, probably one region's, still fall behind: a slot needs
several hops, and 50 slots fill each second. **The target at 8,000/s is missed.** Conditional votes do not apply, as each plan
has many blockers. Next to try: let a lagging region copy verdicts from its group after milliseconds, not seconds.

## The shard map

Computed from 130,000 plans of the rush. Work counts a shared plan twice in each of its shards, in percent of all plans.

| shards | map | plans that cross | busiest shard's work | mean work |
|---|---|---|---|---|
| 8 | hashed | 21% | 45.2 | 20.6 |
| 8 | each plan split among its zones | 13% | 22.2 | 17.5 |
| 8 | reweighed for the map (chosen) | 8% | 16.1 | 15.5 |
| 80 | hashed | 22% | 13.1 | 2.1 |
| 80 | each plan split among its zones | 42% | 6.0 | 3.0 |
| 80 | reweighed for the map (chosen) | 40% | 5.2 | 2.9 |

At 80 shards the busiest corridor network, which 2.6% of the plans touch, is a shard by itself and bounds the map. It was not
split: the nodes that saturated first were those that take their area's client requests, while the other 11 of each group were
half idle. The search is local. A test with four zones showed it keeping an even cut that half of the plans cross. The work of
a range depends on that range only, so an exact method exists and is the next step.

## Listing

Each page asked every shard for a whole page, so 80 shards read 80 times too much. Pages now fill in rounds, from twice a
shard's share. The first version overflowed on the simulator's unlimited page, and failed 119 of 600 seeds. `verify` also reads
ranges from many nodes: 1.02 million plans took 68 s on one-core nodes, where 1.35 million had taken 130 s on 4-core nodes.

## Every run of the rush

| nodes × cores | flush, ms | operations/s | p50 | p99 | note |
|---|---|---|---|---|---|
| 12 × 4 | 2 | 10,000 | 94, 84, 89, 91 | 466, 284, 147, 113 | HTTP/1.1; HTTP/2; touched heap; faster engine |
| 12 × 4 | 2 | 15,000 | 90 | 142 | |
| 12 × 4 | 2 | 25,000 | 106, 100, 95 | 906, refusals, 282 | the last with the faster engine |
| 12 × 4 | 2 | 30,000, 40,000 | 106, 525 | refusals | 9% at 30,000; before the faster engine |
| 48 × 4 | 2 | 10,000 | 81, 82, 89 | 177, 101, 129 | the last with 0.38 cores stolen |
| 48 × 4 | 2 | 10,000 | 88 | 159 | the busiest node lost power; p99.9 1,799 |
| 48 × 4 | 2 | 30,000 | 87 | 108 | |
| 48 × 4 | 2 | 40,000 | 794 | 4,887 | the generator saturated: one thread sends under 10,000/s |
| 48 × 1 | 6 | 3,000, 7,000 | 104, 124 | 201, 581 | |
| 96 × 1 | 6 | 2,000, 6,000, 12,000 | 100, 105, 117 | 164, 206, 2,884 | 6,000 again: 288, and 266 with a power loss |
| 96 × 1 | 12 | 6,000, 12,000, 18,000 | 121, 128, 138 | 1,859, 817, 4,784 | one slow machine made the tail |
| 960 × 1 | 12 | 10,000, 30,000 | 116, 118 | 257, 281 | four nodes lost power at 30,000: p99.9 738, maximum 1,710 |
| 960 × 1 | 12 | 70,000, 130,000 | 131, 192 | 1,160, 5,169 | 0.2% unanswered at 130,000 |

The 960 nodes ran commit 950d612, with 16 generators of 4 cores. `verify` passed on their first three runs: 3,068,810 plans and
231,190 reads. At 130,000/s the mean node's process used 0.29 cores and the busiest 0.59, and the busiest shard decided 3,061
plans a second against a mean of 2,095. The other rows ran commits from 63606cc to 9800623, all with ZGC on 4 cores.

`long-routes` at 10,000/s gave 361, 109 and 132 on 4 shards, and 109 on one. The best runs of 4 shards are within 10 ms of one shard,
but the only pair that ran at the same time is not: rush 129 against 113, long routes 132 against 109.

## The second round

Clocks now ran chrony from the start. Nodes had 2, 4 or 8 cores. Each figure is again one run.

### The machines

- Stolen time differs by host, and persists. An 8 s probe of sleeping and spinning threads showed 0 to 950 ticks on 40 new machines. One
  node with 2.2 cores stolen gave its region a p50 of 148 ms, and one generator with 4.7 spoiled a whole run. The final runs on 4 and 8 cores use
  the better machines. Stolen time still came and went during them.
- At 40,000/s the busiest of 12 nodes lost 1.1 cores to the tunnel, so 4 cores were too few: it refused 4 to 6% of all operations (73cdf9a). Eight answered all.
- A two-core machine saturates when its guest shows 1.5 cores. After 60 s of warm-up the C2 compiler still took up to 0.46 cores of a busy node.

### The hot pair again

With synchronized clocks and the first round's code, 8,000/s gave a p99 of 117 at the default flush interval. So clock skew, or the
hosts of that day, probably made part of the earlier collapse. The weakness was still there:

| commit | flush, ms | plans/s | p99 | note |
|---|---|---|---|---|
| d2b5f02 | 1 | 8,000 | 3,256, 2,400 | In the second run only Washington lagged, by a mean of 1.7 s, with its executors at 60% |
| d2b5f02 | 2 | 8,000 | 114 | up to 1,410 in the 10 s of warm-up |
| d2b5f02 | 1 | 20,000 | 32% refused | |
| 9753194 | 2 | 8,000 | 113, 112, 118 | up to 649 in the warm-up |
| 9753194 | 2 | 12,000 | 304 | two nodes copied 42,000 verdicts |

A slot needs several local hops, and a region that is behind re-evaluates its waiters at each vote, which lengthens the hop. It
then stays behind. 9753194 lets a node copy verdicts from its group once votes have held it back for 250 ms, not 5 s. That bounds a
slow region's lag as long as one region keeps up. It did not act in the measured seconds at 8,000/s, and the 1 ms runs were not repeated.

**The 110 ms target is missed by 2 to 8 ms.** When no region lags, the residue costs under 2 ms. The rest is Seattle's floor of 85 ms, the tunnel's
2 to 3 ms on each of three round trips (client, peers, other shard), flush intervals and stolen time. Parts now leave at both polls of
a flush interval; that gain was not measured alone.

### The chain again

| flush, ms | links/s | p99 of each run |
|---|---|---|
| 2 | 2,000 | 126, 120, 125 |
| 1 | 2,000 | 139, 112, 121, 112, 181 |
| 2 | 10,000 | 122 |
| 1 | 12,000 | 117 |
| 1 | 20,000 | 111 to 146 in each of 11 s; then the workload booked beyond the 30-day limit, and `verify` failed on those 400s only |

No rate broke it. The tail does not depend on the rate, and in the runs that I examined it belonged to regions with much stolen time.

### Four shards against one

At 10,000/s with default options (d2b5f02), the rush gave 108.5 against 106.9 and `long-routes` 111.2 against 103.2. Four shards with a 2 ms flush gave 104.6 and
116.4, so the interval's effect is within the noise.

### 900 machines

Starting them took 9 minutes, more than half of the budget, which left one sequence of loads (c1edbb4; 44 generator processes on 22 machines).

| operations/s | measured, s | p50 | p99 | p99.9 | mean / busiest process, cores | mean / most requests at a node, per s |
|---|---|---|---|---|---|---|
| 40,000 | 20 | 104 | 6,717 | 9,757 | not collected; the load began 10 s before the nodes served | |
| 120,000 | 12 | 94 | 190 | 369 | 0.33 / 1.01 | 124 / 2,289 |
| 200,000 | 14 | 98 | 275 | 684 | 0.36 / 0.84 | 207 / 3,800 |
| 300,000 | 8 | 107 | 420 | 741 | 0.41 / 0.89 | 310 / 5,686 |
| 400,000 | 8 | 116 | 898 | 5,952 | 0.45 / 1.00 | 414 / 7,649 |

Six nodes were killed at 200,000/s, and served again 38 to 50 s after their restart. At 400,000/s 822 of 3.2 million measured operations had
no answer after 6 s. The 12 regions' digests agreed over 17,780,339 plans. `verify` had listed the 7,365,984 plans of the first three loads and was
replaying them when I released the machines, with a minute of budget left. So **these answers are not verified.** I should have saved the listing and the histories first.

The limit is the node that takes an area's clients: it has 18 times the mean node's requests, and sends each plan to 11 peers, while the mean
machine is 60% of the way to saturation, most of that from idle flushes. Next to try: larger nodes in an area's own region, or shards that each cover
several regions' areas, so that their requests spread over the group.

The smaller clusters of two cores ran abea581: 12 nodes gave a p99 of 170 and 180 at 5,000/s and 181 at 12,000/s, and refused 2% at 20,000/s. 96 nodes gave 278
at 20,000/s right after their start, with up to 6.5 s in the warm-up, then 315 at 50,000/s and 125 at 10,000/s. Those of 4 and 8 cores ran d2b5f02.

## Thirty days of bookings

The first soak began with an empty cluster (p50 85, p99 123, no refusal, verdicts not replayed). These two began with plans spread over
15 hours of each of 30 days, loaded through the API at about 50,000 operations/s. Memory bounds the size, not the disks, which had 24 GB free: a heap of 28 GiB leaves 2 GiB of page
cache, and allows an index of 23.5 GB. Clocks were not synchronized, as there is one shard.

| | d59e940 | 5e46187, with its AOT cache |
|---|---|---|
| machines | not selected | 15 of 21, by a 12 s probe |
| plans before and after the soak, millions | 24.1, 46.8 | 39.1, 61.4 |
| index, bytes a plan | 452 | 382 |
| p99 of each minute | 145, 150, 157, 130, 148, 169, 116, 139, 146, 177 | 102, 105, 102, 105, 105, 103, 154, then infinite |
| refused in the soak | 0 | 302,554 (1.3%), all by one node |
| while loading | 0.3 to 2.6% of each generator's operations refused, mostly by two nodes | none refused; p99 217 and 122 |
| restart, s | 100, at 52.3 million | 101, 122 |
| plans and reads replayed, millions | 52.3, 4.1 | 61.4, 4.7 |

The two runs differ in machines, size and about 40 commits, so they do not measure any one change. Each left out 10 s of warm-up, whose p99 was about 1 s while the new generator processes compiled.

- **Size did not show in the latency.** The median is the same at 39 and at 61 million plans, and collections stayed short, because the index is arrays of words.
- **Stolen time did.** In the second run Miami's machine went from 0.2 stolen cores to between 1.9 and 3.6 at second 390, and stayed there. Its node began to refuse
  40 s later, and stopped for 40 s in between. I take the stolen time for the cause, but did not profile that node. Selecting machines helps little: the probe's best one lost 3.6 cores for two minutes of the loading.
- **The limit works at full size.** After the first soak I kept sending 40,000/s. One node reached [its limit](memory-limit.md) at 52.29 million plans, and all 12 logged it within 0.3 s.
  For the remaining 50 s they refused reservations and answered every read (p99 27 ms over that load). None exited, and the replay covers those plans too. The second soak ended 5 MB below the limit, which was closer than I had estimated.
- **A load wastes more than a run.** After a restart 2.1 GB of the index was free, against 0.4 GB before. Probably much of it is the id table's outgrown blocks, which no run reuses during a load.
  The index was still 3% smaller, as it omits bare cancellations and removed entries.
- **`verify` could not hold these runs,** so `verify-store` replays slices of booked time on all 12 machines. A slice takes its neighbours' admitted plans as given; fewer plans never break a rule,
  so they are admitted again. It took 6 and 9 minutes. Twelve parts of 8-hour slices were a poor choice: some get only nights, and 0.6 million plans against 8.7. A count that is no multiple of 3 would balance them.

## The third round

Secure, unprivileged nodes, with the method of `docs/scaling.md` and seed 417. The builds are 585324b (A), f8d4a882 (B), 410a2b58 (C) and 54d0d6f1 (D), the last three just before their rebase.
Stolen time moved between machines within minutes, and most comparisons are single consecutive runs. So only large differences mean something. Figures are p99 in ms.

| target | result | |
|---|---|---|
| 12 × 8, 40,000/s at 100 | 100, 102 (C) and 112, 105 (D) with a touched heap; 106 (C) and 106, 130 (D) without | missed narrowly |
| 12 × 8, 150,000/s at 120 | 829 (B), all answered | missed |
| 12 × 2, 20,000/s at 150 | 127, 143, 134 (D) on selected machines; 328 (B) on others | met with selection, one partition and 2 ms client batches |
| 48 × 2, 40,000/s at 120 | 159, 130, 123 (C), falling as the compiler finished; 211 without routing (D) | missed, so 1,000 machines were not started |
| 204 × 2, 150,000/s at 120 | 321 with six kills (C); 2,607 (D) | missed |
| an idle node at 0.1 core | 0.11, and 0.28 for its machine (C) | missed narrowly |

### Two cores

A machine saturates at about 1.55 of its cores, of which the tunnel takes a third. The profile of the busiest node was flat: no method had over 5% of the deciding thread.
The tail came from bursts of background work. Every thread inherited the short time slice, so the compiler, a checkpoint or a compaction competed as an equal.

| change, on unselected machines | 12 machines at 12,000/s | 48 at 40,000/s |
|---|---|---|
| A | 679 | 201, 201 |
| `SCHED_IDLE` for C2, marking, checkpoints and compaction, set from outside | 226 | 163 |
| the generator batches 2 ms on one connection, not 0.5 ms on two; with 48, also 4 generators for 2 | 141 | 138, 137 |
| B: `SCHED_BATCH` and nice 10 in place of the idle policy; a 96 MiB young generation; with 12, one partition | 137, 135 | 149, 142 |
| the same with a touched heap of 2,000 MiB and marking at 80% | not run | 167, 161, 148, with a generator 22 to 36 ms late |

The third row is no gain of the node: it removed 1,100 to 1,500 of the busiest one's 4,000 incoming packets a second. I kept nice 10, because the idle policy
[has stopped whole nodes](thread-placement.md) at safepoints.

**The two heap changes have no measured gain in latency.** I kept them for their pauses. A young generation of 384 MiB paused for 12 to 33 ms, and one of 96 MiB for about 6.
A sharded node's heap of 570 MiB was always above the marking threshold, so a remark of 17 to 25 ms and a mixed collection followed every few collections.
At 16,000/s, 12 machines gave 140 before the last row's change and 330, 300 and 219 after it. The busiest machine was saturated then, and I could not separate the host from the change.

### Eight cores

| build | heap | deciding threads | steal at the busiest node, cores | 80,000/s | 110,000/s |
|---|---|---|---|---|---|
| A | default | 4 | 0.7, 2.4 | 1,801 while profiled, 5,370 | |
| A, deciding threads pinned | default | 4 | 2.2 | 886 | |
| B | default | 2 | 1.4, 0.9 | 6,304 | 15,737 |
| B | touched | 4 | 0 | 121 | 204 |
| D | touched | 2 | at most 1.0 | 140 | 202 |
| D | default | 2 | 0.2 | 149 | |

I blamed the first touch of the growing heap, and nearly documented `-Xms` as the cure. The last row refutes that for D: the collapses go with stolen time at the busiest node.
Four deciding threads showed no clear gain over two. D's generators were 19 and 51 ms late at p99.
Another wrong guess was that the busiest node's 42 MB/s to its peers filled the tunnel. One connection carries 146 MB/s.

### Copying verdicts fed an overload

Two loads of 150,000/s overlapped by mistake on 204 machines, and the nodes copied 927,000 plans a second from each other. A partition did so whenever one vote was 250 ms late, and a transfer
repeats every plan above that attempt, although nearly all were decided already. Now it copies early only if most of those plans are undecided, as behind a chain of votes. I repeated the overlap:

| 300,000/s | copied plans/s | peer MB/s | verdicts/s | unanswered, of one load's 4.5 million |
|---|---|---|---|---|
| C | 927,086 | 1,044 | 252,640 | 113,730 |
| D | 1,103 | 855 | 277,187 | 28,123 |

D also has a cheaper engine, so only the first column is this change's alone. `hot-pair`, for which the early copy exists, was not measured again; `LateVoteTest` covers both cases.

### 204 machines

The median was 94 to 101 ms up to 150,000/s, and the mean machine half idle. One node of Dallas was saturated in every run, even at 75,000/s with 1,400 plans a second. It received 4,000 packets a second then,
against a mean of 1,800. I did not find whether its neighbouring shards, their probes or its machine cause that. Four more runs at 150,000/s and one at 75,000/s are void, because a generator was seconds late or did not start:
a sending thread carries about 15,000 operations a second.

### Faults

`docs/scaling.md` has the table (C). Stalls, loss and one crash meet their targets, except that three stalling regions cost 7 to 9 ms, not 5. A region with 60 to 100 ms more delay costs 10 ms more than a dead one, not 5.
Its lead was 65 ms. Five power losses miss by far: the p99 of one 5 s interval was 1,596 for all clients, and 134 to 171 while the five were down and rejoining. So the failure did the harm, not the rejoin. The survivors then take over
60% of the clients at once; I did not profile them.

## The fourth round

`lab/multi-host` ran these, on machines with two cores. Every listed run was verified. [shard-packets.md](shard-packets.md) has the profile and the changes.

| machines, operations/s | build | selection | seed | p99 of each run |
|---|---|---|---|---|
| 48, 40,000 | f4d3a33a | none | 523 | 125, 134, 137 |
| | two builds with switched options | 48 of 50, fastest to the busiest | 523 | 135; 137, 141 |
| | a third | 48 of 70 | 523 | 124 |
| | 0bcc7996 | 48 of 70 | 631 | 121.0, 120.3, 114.1 |
| 204, 150,000 | 0bcc7996 | 204 of 216 | 631 | 159, 156, 146; 167 with six kills |

**Both miss the target of 120,** 48 machines in two runs of three. So 1,000 machines were again not started. Build, machines, generators and seed all differ between the rows,
so the table shows no gain of the code. A plan's CPU time on all nodes stayed at 0.7 ms. At 204 machines no node fell seconds behind any more, and the slowest plan took 1.6 s.
One node in Miami, with 2,440 requests a second on a slow machine, was still saturated in every run, while another carried 3,740 there.

- **Cold generators disturbed the start.** Their first 10 s had p99s of 2 to 3.6 s. With a rate that rises over 16 s (`--ramp-seconds`), the warm-up's p99 was under 270 ms.
- **A probe predicts little.** Its second-fastest machine was the saturated one five minutes later, and its fastest by far was lost within three minutes.
- Five loads on 204 machines are void: one generator machine took over 10 s to start its JVMs, so a fifth of the load was never sent. A fourth load in the first row served only for profiling.

## Open

- 204 machines at 120 ms, and the run on 1,000. A node on a slow machine cannot pass requests or zones to another.
- Five simultaneous failures, and a restart in under 10 s.
- The default heap above 40,000/s on machines with a slow first touch.
- The busiest corridor network is still one shard's.
- The soak, the comparison with Ratis and the loads that cross shards were not repeated.

## The soak of release 0.1.0, in short

With touched heaps of 28 GiB, nodes that held 39 million plans took 40,000 operations/s for 10 minutes. They ended with 61 million, at their
memory limit. A plan took 382 bytes of memory and 222 of disk. The p99 was 102 to 105 for six minutes. Then one machine lost 2 to 3.6 cores to
other tenants, and its node refused 1.3% of all operations. A restart took 101 to 122 s. Every verdict was replayed; sessions and real-time order were not checked.
