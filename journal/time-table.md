# Where the time goes in the rush

**At 40,000 operations/s a verdict takes 105 to 110 ms at the median, against a floor of 69, and 239 to 996 at p99, against 88.** The machines compute for 27% of the time. A plan mostly waits: for the network,
and nine times in series for a thread. The cluster answers at most 74,000/s, and refuses the rest. Times below are in ms.

## Question

On twelve machines of 4 cores, where does a plan's time above its floor go at 40,000 operations/s, and what fails first between 60,000 and 100,000/s or when the busiest node is killed?
One machine cannot answer that: its nodes borrow each other's cores, share no real network stack, and fill all 32 cores below 70,000/s.

**The size is twelve machines,** although the design allows 1,000. That is the main job's deployment, one node in each region, and the size of the latency targets. More machines add shards and shorten no round trip,
and the national network's shard [ends the rush's scaling](separate-machines.md#the-large-run) at 140,000/s. So this table says nothing about plans that cross shards.

## Runs

Commit 5ddcd323 ran as deployed: `--link-delays`, default options, TLS, tokens, HTTP/2, an unprivileged user, an MTU of 1,500, and chrony (offsets under 0.4). The machines were unselected AMD EPYC guests, whose network is tunnelled through their own cores.
Six generators on three machines of 8 cores sent `rush` in open loop, in batches of 1 ms, and followed steering. The mix was 83% flights, 6.4% amendments, 3.7% cancellations, 0.3% constraints and 6.4% reads; 3.2 to 4.6% of the verdicts were exclusions.
Each load had 10 s of warm-up, of which the first 8 are a ramp at a lower rate. These are all the runs, in order. Runs with the same letter shared their nodes and data; A and B had seed 5201, and C and D 5202. `ss` sampled the generators' sockets in runs 5 and 7 to 9.

| run | operations/s | s | traced | p50 | p99 | p99.9 | unanswered | mean node's cores | stolen cores: mean; most | generators' lateness, p99 | takeovers |
|---|---|---|---|---|---|---|---|---|---|---|---|
| **floor** | | | | **69** | **88** | | | | | | |
| 1 A | 40,000 | 60 | yes | 109 | 296 | 484 | 0 | 1.42 | 0.75; 2.06 | 10 | 11 |
| 2 A | 40,000, Dallas killed | 60 | yes | 111 | 429 | 2,039 | 0 | 1.47 | 0.62; 1.94 | 21 | 7 |
| 3 B | 40,000 | 60 | no | 108 | 348 | 890 | 0 | 1.47 | 0.72; 1.86 | 22 | 9 |
| 4 B | 40,000, under `perf` | 20 | no | 135 | 390 | 931 | 0 | 1.55 | 0.88; 2.28 | 55 | 2 |
| 5 C | 40,000 | 60 | no | 110 | 996 | 1,496 | 0 | 1.41 | 0.72; 1.82 | 96 | 6 |
| 6 C | 60,000 | 30 | no | 150 | 717 | infinite | 0.1% | 1.89 | 0.67; 2.11 | 82 | 3 |
| 7 D | 40,000, generators with CUBIC | 60 | yes | 105 | 239 | 384 | 0 | 1.41 | 0.48; 1.50 | 29 | 3 |
| 8 D | 60,000 | 30 | yes | 139 | 447 | infinite | 0.2% | 1.95 | 0.40; 1.87 | 69 | 4 |
| 9 D | 80,000 | 30 | yes | 345 | infinite | infinite | 10.7% | 2.26 | 0.44; 1.71 | 2,535 | 5 |
| 10 D | 100,000 | 20 | yes | 552 | infinite | infinite | 26.1% | 2.36 | 0.39; 1.78 | 2,271 | 2 |

**`skyway verify` passed every answer of all ten runs,** 23.7 million plans, and all twelve regions ended with the listings' digest.

- **The hosts were busy.** At 40,000/s they withheld 0.5 to 0.9 cores of the mean machine, against at most 0.4 in the [earlier runs](separate-machines.md) with a p99 of 165 to 237, and up to 2.2 cores of a generator's machine. So these figures cannot be compared with a release's; only alternating runs can.
- **Tracing costs less than the runs differ.** Traced nodes took 1.42 and 1.41 cores at 40,000/s, and untraced ones 1.47 and 1.41.
- **The floor** is the round trip from the client's region to its sixth-nearest peer (66 for the median plan, 85 at p99), two network round trips of 1.2, to the client and the voter, and one log write of 0.2. Those two are the fastest that the median machine achieved.

## Phases

[The patch](time-table.patch) timestamps one plan in 32 on every machine. *Slowest* is the mean of the slowest 1%. The machine columns group a phase by the node on which it waits, and give the 6th, 11th and 12th of the twelve nodes (50%; 90%; last) in run 1.

| phase | waits for | run 1: median | slowest | machines' medians | machines' p99 | run 7: median | slowest | run 8: median | slowest |
|---|---|---|---|---|---|---|---|---|---|
| generator's lateness | generator | 0.8 | 2.0 | 0.8; 0.9; 0.9 | 7.2; 16.9; 17.0 | 0.9 | 25.8 | 1.0 | 15.9 |
| steering and retries | emulated link, or an earlier attempt | 0.0 | 0.5 | 0.0; 0.0; 0.0 | 0.0; 67.9; 68.1 | 0.0 | 0.7 | 0.0 | 25.3 |
| network and API poll | network, API thread | 4.4 | 126.6 | 4.7; 6.9; 10.4 | 39.7; 79.6; 204.2 | 4.8 | 39.7 | 5.6 | 56.6 |
| admission and parsing | computing | 0.0 | 0.1 | 0.0; 0.0; 0.0 | 0.4; 2.0; 2.7 | 0.0 | 0.2 | 0.0 | 49.3 |
| queue for filing | partition thread | 0.7 | 16.0 | 0.7; 1.6; 2.3 | 14.4; 62.5; 81.0 | 0.7 | 20.0 | 1.5 | 24.0 |
| filing | computing, targets | 0.0 | 3.8 | 0.0; 0.0; 0.0 | 0.2; 71.5; 141.8 | 0.0 | 0.6 | 0.0 | 26.5 |
| protocol poll | protocol thread | 0.9 | 5.5 | 1.1; 1.6; 1.9 | 8.8; 29.5; 35.1 | 0.8 | 3.9 | 1.0 | 9.9 |
| stamp or forward | another node, if forwarded | 0.0 | 31.7 | 0.0; 0.0; 0.0 | 0.0; 24.7; 41.4 | 0.0 | 6.4 | 0.0 | 121.9 |
| delay to the voter | emulated link | 34.0 | 35.4 | 35.5; 40.5; 42.5 | 41.0; 57.5; 60.0 | 34.0 | 35.7 | 34.0 | 34.4 |
| entry: pacing, network, poll | network, protocol threads | 6.7 | 13.6 | 6.5; 10.7; 14.0 | 25.8; 31.6; 47.6 | 5.9 | 10.9 | 6.9 | 21.5 |
| voter's sync | disk, log thread | 3.1 | 4.7 | 3.1; 6.7; 7.3 | 15.9; 27.2; 38.2 | 2.4 | 2.8 | 3.0 | 5.1 |
| delay from the voter | emulated link | 34.0 | 36.5 | 35.5; 40.5; 42.5 | 41.0; 57.5; 60.0 | 34.0 | 36.4 | 34.0 | 38.3 |
| vote: pacing, network, poll | network, protocol threads | 4.8 | 19.3 | 5.6; 11.0; 12.6 | 23.9; 84.9; 221.8 | 4.3 | 16.9 | 5.1 | 34.2 |
| watermarks | the latest stream | 0.0 | 3.8 | 0.0; 0.0; 0.0 | 21.2; 77.7; 298.2 | 0.0 | 3.2 | 0.0 | 32.7 |
| queue for deciding | partition thread | 2.1 | 22.1 | 2.2; 3.3; 5.3 | 18.4; 57.3; 80.3 | 1.9 | 29.0 | 3.3 | 48.2 |
| deciding | computing, lower plans, votes | 0.2 | 13.3 | 0.2; 0.6; 0.7 | 23.7; 42.5; 55.4 | 0.2 | 12.0 | 0.6 | 38.7 |
| queue for the answer | API thread | 1.2 | 16.8 | 1.3; 4.2; 5.9 | 17.6; 42.5; 66.3 | 1.1 | 15.3 | 3.0 | 36.0 |
| answer and network | network, generator | 2.8 | 19.1 | 3.1; 4.8; 6.1 | 24.5; 52.6; 56.0 | 3.4 | 33.2 | 4.1 | 13.6 |
| **whole plan** | | **109** | **371** | | | **105** | **293** | **139** | **632** |

Medians do not add up: run 1's mean is 123, and its sample has a p99 of 293. Steering is rare, but costs the 10% of the plans that it moves a round trip, which is 5.5 of that mean.
Every replica decides every plan. For a typical plan, these are the times after its stamp at which 50%; 90%; all of the machines had finished:

| | run 1 | its slowest 1% | run 8, 60,000/s | run 9, 80,000/s |
|---|---|---|---|---|
| received the entry | 40; 60; 69 | 41; 64; 72 | 40; 63; 104 | 49; 127; 390 |
| seen its commit | 89; 101; 108 | 91; 103; 112 | 88; 102; 156 | 109; 179; 442 |
| decided it | 94; 113; 130 | 97; 119; 142 | 96; 130; 559 | 164; 606; 4,125 |

So at 40,000/s the slowest plans replicate almost as fast as the others. They lose their time before the stamp, and on the node that answers.

## What the machines did

Percent of a machine's 4 cores over the measured period, in run 1; run 9. *Computing* and *kernel* are the node's user and system time. *Sending* is all other busy time: the tunnel, the network driver's threads, and the sampling scripts.
With *stolen* and *idle* they add up to 100. *Disk* is the share of wall time with a log write outstanding, which takes 0.4 to 1.5 at the median. *Runnable* sums the node's threads that waited for a processor.

| machine | share of plans | computing | kernel | sending | stolen | idle | disk | runnable |
|---|---|---|---|---|---|---|---|---|
| Seattle | 1; 0 | 22; 37 | 9; 14 | 4; 4 | 52; 42 | 13; 3 | 35; 30 | 66; 154 |
| San Francisco | 1; 3 | 25; 40 | 9; 14 | 4; 10 | 49; 30 | 13; 7 | 36; 27 | 66; 114 |
| Los Angeles | 14; 13 | 27; 45 | 8; 11 | 19; 20 | 10; 2 | 36; 22 | 21; 16 | 23; 77 |
| Phoenix | 8; 8 | 25; 45 | 7; 12 | 15; 15 | 17; 17 | 37; 12 | 28; 28 | 22; 90 |
| Denver | 7; 10 | 23; 33 | 6; 8 | 16; 16 | 5; 0 | 51; 43 | 20; 15 | 10; 27 |
| Dallas | 27; 21 | 36; 51 | 9; 12 | 23; 22 | 4; 3 | 28; 13 | 26; 15 | 52; 104 |
| Minneapolis | 3; 5 | 27; 42 | 8; 11 | 16; 17 | 15; 8 | 34; 22 | 34; 23 | 29; 66 |
| Chicago | 11; 15 | 27; 45 | 9; 12 | 17; 21 | 18; 3 | 29; 20 | 30; 19 | 34; 75 |
| Atlanta | 8; 8 | 28; 45 | 8; 11 | 15; 17 | 16; 8 | 33; 19 | 29; 21 | 37; 74 |
| Miami | 7; 4 | 31; 52 | 9; 12 | 16; 20 | 14; 5 | 29; 12 | 27; 20 | 51; 120 |
| Washington | 8; 12 | 21; 40 | 5; 10 | 14; 18 | 1; 3 | 59; 29 | 14; 20 | 5; 51 |
| Boston | 3; 2 | 33; 53 | 11; 14 | 15; 18 | 24; 9 | 18; 5 | 40; 24 | 73; 125 |
| **mean** | | **27; 44** | **8; 12** | **14; 16** | **19; 11** | **32; 17** | **28; 22** | **39; 90** |

**Threads wait for a processor as long as they run, while a third of the machine is idle.** That wait follows the stolen time, but Dallas has it with 4% stolen. A probe between the kernels of a node and a generator (chrony's, four times a second)
had a round trip of 5 to 13 at the median in run 1, against 1.2 at best. So the tunnel alone probably explains about 12 of the median's 40 above the floor, and no change to the node's threads removes that.

Cores that each kind of thread ran, and in parentheses those for which it waited:

| threads | run 3: mean | Dallas | run 6, 60,000/s: mean | run 10, 100,000/s: mean | Dallas |
|---|---|---|---|---|---|
| partitions | 0.69 (0.76) | 0.72 (0.81) | 0.93 (1.17) | 1.16 (1.51) | 1.15 (1.84) |
| protocol | 0.26 (0.20) | 0.33 (0.22) | 0.28 (0.28) | 0.32 (0.40) | 0.31 (0.45) |
| API | 0.25 (0.31) | 0.47 (0.46) | 0.28 (0.43) | 0.35 (0.68) | 0.63 (1.42) |
| store | 0.11 (0.08) | 0.09 (0.06) | 0.16 (0.21) | 0.23 (0.41) | 0.20 (0.48) |
| log | 0.07 (0.10) | 0.09 (0.12) | 0.06 (0.11) | 0.05 (0.10) | 0.05 (0.12) |
| C2 compiler | 0.04 (0.04) | 0.03 (0.03) | 0.04 (0.06) | 0.03 (0.13) | 0.03 (0.12) |
| collector's workers | 0.01 (0.00) | 0.01 (0.00) | 0.03 (0.02) | 0.07 (0.03) | 0.08 (0.02) |

## Handoffs, packets and system calls

An ordinary plan waits nine times in series for a thread. Six of these handoffs (→) are inside a process, and three (⇒) start in a socket:

client ⇒ API → partition → protocol ⇒ voter's protocol → log → protocol ⇒ protocol → partition → API, and then the answer.

The six take 8 at the median, including the log write, and 65 of the slowest plans' time. The 8% of the plans that touch several partitions also wait for those partitions' votes.

Events on each machine for each of the cluster's 37,430 plans a second, in run 3. System calls are from 4 s of run 4, in which Seattle, Los Angeles and Washington steered most of their requests away.

| machine | packets in | packets out | node's system calls | its voluntary switches | its preemptions | machine's context switches |
|---|---|---|---|---|---|---|
| Seattle | 0.27 | 0.18 | 0.08 | 0.12 | 0.08 | 0.73 |
| San Francisco | 0.25 | 0.16 | 0.47 | 0.08 | 0.06 | 0.45 |
| Los Angeles | 0.25 | 0.15 | 0.19 | 0.06 | 0.05 | 0.39 |
| Phoenix | 0.31 | 0.25 | 0.41 | 0.08 | 0.04 | 0.71 |
| Denver | 0.28 | 0.21 | 0.31 | 0.09 | 0.04 | 0.77 |
| Dallas | 0.56 | 0.61 | 0.42 | 0.11 | 0.15 | 1.02 |
| Minneapolis | 0.24 | 0.13 | 0.39 | 0.11 | 0.07 | 0.74 |
| Chicago | 0.34 | 0.28 | 0.33 | 0.07 | 0.09 | 0.59 |
| Atlanta | 0.31 | 0.25 | 0.38 | 0.07 | 0.05 | 0.64 |
| Miami | 0.30 | 0.23 | 0.36 | 0.09 | 0.10 | 0.73 |
| Washington | 0.25 | 0.14 | 0.14 | 0.05 | 0.05 | 0.36 |
| Boston | 0.25 | 0.16 | 0.39 | 0.10 | 0.09 | 0.59 |
| **all twelve** | **3.6** | **2.8** | **3.9** | **1.0** | **0.9** | **7.7** |

- **Packets are nearly full.** The mean incoming one has 1,220 bytes, and a peer's datagram 1,250. A request has 1.7 kB, and a plan 2.5 kB on all peer links. Fewer packets need fewer bytes, not larger batches.
- **Half of the system calls sleep, wake or poll.** Of the mean node's 12,100 a second, 3,400 are `futex`, 3,000 wait for `epoll`, 2,800 send or receive, and 600 are `pwrite`. The sending and receiving calls take 0.08 cores.

## Why the slowest were slowest

| | run 1 | run 7 | run 8 |
|---|---|---|---|
| answered by | Dallas 57%, Miami 19%, San Francisco 11% | Dallas 32%, Miami 27%, San Francisco 24% | Dallas 39%, San Francisco 37% |
| longest wait | request's network and poll 59%, deciding queue 9%, stamp 9% | generator 20%, request's network and poll 19%, answer 14%, deciding queue 14% | stamp 28%, request's network and poll 13%, deciding queue 11% |
| during it, the awaited node had over 0.8 cores runnable (typical plans) | 90% (72%) | 76% (62%) | 84% (74%) |
| over 0.8 cores stolen | 28% (34%) | 42% (22%) | 28% (6%) |
| a JVM pause for a third of it | 2% (1%) | 1% (1%) | 24% (6%) |
| compilation on 0.3 cores | 11% (4%) | 4% (3%) | 5% (3%) |
| forwarded; proposed again (typical plans: under 4%; 0) | 14%; 9% | 6%; 2% | 49%; 27% |

1. **The busiest client connection stalls.** In run 1, six bursts held Dallas's requests for 170 to 250 before it read them, and in five of them its machine had 0.9 to 1.5 idle cores. I expected a starved API thread. But the guests' TCP uses BBR, which cuts its window to four packets for 200 ms
   about every 10 s, as it [once did between peers](congestion-control.md). In run 5, `ss` showed that window in 6 of the 7 samples in which one connection had over 200 kB unsent. The busiest connection, of 71 Mbit/s, had such a backlog in 29% of its samples, mostly with a large window. Two that I read had a pacing rate
   of only 83 Mbit/s, and its machine lost 2.1 cores. With CUBIC on the generators it had one in 0.4%, and the phase fell from 127 to 40. That is one run, on quieter hosts. The nodes' API sockets kept BBR, and two bursts then held Dallas's answers for 113 and 173; that cause is inferred.
2. **A slow or busy machine queues at every handoff.** That is most of the rest: in run 7 the three queues for filing, deciding and answering take 64 of the slowest plans' time, and deciding itself 12.
3. **A live node is taken over.** All 14 takeovers of runs 1 and 7 followed a poll of its protocol thread that was 61 to 142 late, six of them in a JVM pause. The surrogate's seal drops the node's uncommitted entries, which must be proposed again.
   Of the 231 sampled plans that were proposed again in runs 1, 7 and 8, 227 had been stamped by their own node at its takeover. The second proposal came 280 later at the median in run 1, and 350 in run 8. I had expected lost forwards.

## At the limit

**A kill.** Dallas, with 27% of the requests, got SIGKILL at the start of the measured period and restarted at once. It was healthy after 24 s, and every operation was answered. Its clients had a p99 of 1,237, and the other regions' 200 to 502.
**The restart hurt more than the kill.** The p99 of 2 s was 883 at the kill, 2,545 while the node loaded, when retried requests had spent seconds on an earlier attempt, and 1,688 around its return, when it took 4,800 requests a second with 0.8 to 1.3 cores of compilation.

**Overload.** Throughput does not collapse: 71,000 and 74,000 operations a second were answered in runs 9 and 10, and most others were refused. Latency does, for two reasons.

- **The slowest machine cannot apply all plans.** The partitions take 15 to 17 µs for each operation on every replica, which steering cannot move. Seattle, with 1.7 cores stolen and 16% of its time in JVM pauses, certified 58,000 of 71,000 plans a second, and was unhealthy for 27 of 30 s.
  It was already so for 5 s at 60,000/s. Watermarks then came after the commit for 39% of the plans, against 8 to 15% at 40,000/s.
- **The busiest node refuses too late.** In its worst seconds Dallas had 0.1 to 0.3 idle cores, and its API threads waited two to four times as long as they ran. It read requests 4 to 5 s after their send, which is near the generator's timeout. Denver had 1.7 idle cores in run 9.

The generators were also seconds late in these two runs, so their latencies overstate the nodes' part. Use more than six above 60,000/s.

## What to change first

The gains are inferred, and the order is by the slowest plans' time for the least work.

1. **Take BBR off the API's connections** in the generator, the Java client and the node's listeners, and alternate that with the default. Until then, a p99 on such machines can measure one TCP connection.
2. **Remove handoffs on the answering node.** Its four queues take 5 of the median and 60 to 68 of the slowest plans' time, and its threads are preempted almost as often as they sleep. The voter's two take 2.5, part of which is deliberate pacing.
3. **Let a stall of 60 to 150 ms cost no more than its length.** A takeover adds about 300 to the plans in flight, and those are 27% of the slowest at 60,000/s. JVM pauses cause many of these stalls, and at that rate the longest on each node was 76 to 357.
4. **Make a replica's operation cheaper, and shed a busy node's requests before they are read.** Only the first raises the 74,000/s. A restarted node should also refuse at once, and take its clients back gradually.
5. **Send fewer bytes,** last. System calls for sockets are 2% of a machine, and packets are full.

## Repeating it

Ten loads took 18 minutes on 72 cores, and verification 10 more on fewer machines: 29 core-hours in all. Build twice with `lab/multi-host/prepare.py build`, once after `git apply journal/time-table.patch`. Create one run directory for each new set of nodes with `prepare.py cluster`,
naming each generator host twice, and copy them to every host. `host` is the function of [the manual](../docs/scaling.md#method). Run chrony against one generator host (`minpoll -2 maxpoll -2 xleave`, `log measurements`).
On the generator hosts, set `guest_halt_poll_ns` to 10,000,000, and disable idle state 0 of two processors. Then run this on every host:

```sh
export SKYWAY_TRACE_DIRECTORY=/var/tmp/trace JAVA_OPTS='-Xlog:async -Xlog:safepoint:file=/var/tmp/trace/safepoints-%p.log:timemillis'
mkdir -m 1777 /var/tmp/trace
host serve &
host start   # 1 minute; wait for all twelve, because a load starts without a few late ones
build/multi-host/sample_counters.py /var/tmp/skyway/node.pid >/var/tmp/trace/counters-1.jsonl &
host load 1 40000 --seconds 60 --warm-up-seconds 10 --batch-interval-us 1000   # the kill: --fail dallas --silent-seconds 0
kill $!
host export first && host collect first 1 && host verify first
```

Copy each host's trace directory (20 MB for a load), in the order of the regions and then the generators. `START` is the content of `results/start-1` on the first generator host, plus 18.

```sh
lab/multi-host/report_phases.py 1 START 60 traces/{1..15}
lab/multi-host/report_machines.py START 60 traces/{1..12}/counters-1.jsonl
```

System calls come from `perf record -e raw_syscalls:sys_enter -p PID -- sleep 4`, socket states from `ss -tin` on the generator hosts, and takeovers from `surrogates` in the nodes' logs.
A running node appends to its trace, so compress it from a pipe. Verify after the last load, and release the idle machines first. The parts of `verify` were very uneven.
