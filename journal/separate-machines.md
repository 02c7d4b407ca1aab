# The rush on unselected machines

Each cluster below was started for one question, which was written here first. No machine was selected, and nodes were assigned to machines in order.
`bench rank-nodes`, which gave the busiest nodes the fastest machines, is removed.

## Twelve machines of 4 cores, first run

**Question.** On one machine a datagram passes a virtual link in batches, and nodes borrow each other's idle cores. What do the datagram links cost where each packet crosses a real network stack,
against 0.3.0's TCP on the same machines, and which thread of the busiest node saturates first with 4 cores of its own?

Secure, unprivileged nodes with default options and `--link-delays`; AMD EPYC; three generator machines of 8 cores; the rush of seed 811 (93.6% plans, of which 4.6 to 5% were excluded). These single runs of 30 to 45 s were not verified.

| build | operations/s | client batches, ms | p50 | p99 | CPU for each plan, ms | mean cores: node; machine | stolen cores: mean; most |
|---|---|---|---|---|---|---|---|
| 0.3.0 | 40,000 | 2 | 112 | 4,403 | 0.49 | 1.54; 2.07 | 0.66; 2.36 |
| ae20d284 | 40,000 | 0.5 | 109 | 3,346 | 0.45 | 1.40; 1.98 | 0.52; 1.63 |
| ae20d284 | 40,000 | 2 | 111 | 944 | 0.46 | 1.43; 1.91 | 0.70; 2.46 |
| ae20d284 | 70,000 | 2 | 167 | 10% refused | 0.40 | 1.93; 2.41 | 0.66; 2.10 |

Datagrams cost no more than TCP: the protocol thread took 0.28 cores against 0.27, and the tunnel 0.5 in both. No thread saturated. Nodes fell behind with a third of their machine idle, and always
those with the most stolen time. [Idle polling](idle-polling.md) follows that up.

## Twelve machines, second run

**Question.** A spinning processor lost almost no time on those machines, and one that slept for 2 ms lost up to half. Does the rush's tail go away if processors do not halt, and can an unprivileged thread achieve that as well as the kernel?

[Idle polling](idle-polling.md) has the result. One generator's p50 also rose by about 20 ms, and its p99 by 60, in every fifth second.

## Twelve machines, third run

**Question.** That period is the checkpoints'. How does a thread of low priority delay verdicts on a machine with idle cores? And how long does a restart with the index image take there, under load?

Commit 0ec98965, seed 812, single runs, not verified. The hosts were busier: 0.75 to 1.0 stolen cores on the mean machine, 2.4 on the worst, and up to 3.9 on a generator's, which was then 100 ms late at p99.

- **A checkpoint was a burst.** Dallas's four store threads ran at once, for 1.2 CPU seconds in 1.5 s, beside 2.9 cores of other work. Its deciding threads then waited twice as long as they ran, and its commits took 120 to 600 ms instead of 90 to 115.
  A low priority does not prevent that. One likely reason is that each checkpoint fills 100 MB of new page cache.
- **New memory is slow there.** A first touch took 1.9 to 4.2 s for each GiB, in stalls of up to 16 ms, against 0.05 to 0.1 s for memory that had just been freed. The guest returns free pages to its host within seconds.
- Young pauses were 11 to 17 ms, and 40 to 67 once Dallas had a backlog. I blamed the promotion of the store's batches, but their buffers are already reused. Five collector threads on four processors were another suspect.
- The p99 at 40,000/s was 2,517 ms, and a second load had 1.5% refused. At 25,000/s a restart with 4.5 million plans served after 20 s, and an empty disk with 5.5 million after 78 s.

A node's partitions now write their checkpoints in turn.

## Twelve machines, fourth run

**Question.** With checkpoints in turn, the cheaper replica and steering, do twelve unselected machines hold 40,000/s? How much of the remaining tail is the halting of virtual processors, once the generators' machines poll?

Commit b16ddf8f, seed 813, single runs, not verified. The generators' machines polled on six of their eight processors, which cut their lateness to 7 ms at p99.

| operations/s | deciding threads | s | p50 | p99 | refused | mean cores: deciding; node; machine | stolen: mean; most |
|---|---|---|---|---|---|---|---|
| 40,000 | 4 | 180 | 102 | 188 | 0 | 0.71; 1.42; 1.92 | 0.39; 0.89 |
| 70,000 | 4 | 30 | 337 | infinite | 6.8% | 1.18; 2.32; 2.94 | 0.45; 1.46 |
| 40,000, after a restart with 10 million plans | 2 | 40 | 109 | 204 | 0 | 0.79; 1.57; 2.14 | 0.61; 1.86 |

- The collapses at 40,000/s are gone. The store threads' wait for a processor fell from 0.40 cores to 0.06. In the last run Denver lost 1.9 cores, steered 98% of its clients away, and stayed healthy.
- **Polling no longer matters.** The first run alternated three modes of the nodes' kernels. The p99 of its 5 s intervals was 139 to 321 ms without polling, 138 to 360 with 2 ms, and 142 to 389 with 10 ms.
- **The limit is the work that every replica does,** which no node can pass on: 18 µs a plan in the deciding threads, twice the figure of a replay on one thread. At 70,000/s the slower machines fell behind on that alone, and steering then moved a third of all plans between full nodes.

## Forty-eight machines of 2 cores

**Question.** Forty-eight processes fill the 32-core machine at 20,000/s. Do four shards carry 80,000/s when each node has two cores of its own, and which node saturates first? It also rehearses the verification by slices.

Commit 5911c493, seed 814, one cluster, consecutive single runs. The hosts were quieter, with 0.11 stolen cores on the mean machine, but one lost half of its two cores throughout. Every operation was answered.

| operations/s | flush, ms | p50 | p99 | steered | mean cores: node; machine | busiest machine |
|---|---|---|---|---|---|---|
| 40,000 | 6 | 95 | 159 | 5% | 0.61; 1.03 | 1.49 |
| 60,000 | 6 | 104 | 211 | 23% | 0.69; 1.11 | 1.55 |
| 80,000 | 6 | 122 | 1,204 | 27% | 0.84; 1.31 | 1.68 |
| 80,000, with client batches of 4 ms | 10 | 127 | 847 | 38% | 0.83; 1.26 | 1.62 |

Such a machine is full when its guest shows about 1.6 cores, so the mean one was at 80% at 80,000/s. The tunnel took 0.45 cores, and a longer flush interval saved only 0.05, because most datagrams were already full.
The machine with one core left served all the time, by passing on nearly all its requests.

## 204 machines, and twelve under faults

**Questions.** Do 17 shards hold 150,000/s for two minutes with no lagging node, which the run on 960 machines needs? Does the national network's shard saturate first, as its model says? Do twelve machines
hold the rush for ten minutes, and through a power loss, five hanging regions, a rolling restart and an empty disk? One machine cannot hold those runs' plans in twelve replicas.

Commit 7c2df70c, seeds 901 to 904. `docs/scaling.md` has the figures. The earlier runs on 48 machines passed `verify`: 14.6 million plans in three parts, in 5.6 minutes.

- **Ten minutes on twelve machines** had no refusal and no unhealthy second, a p99.9 of 642 ms and 11.2 GiB of memory. The p99 of 5 s was 104 to 1,534 ms; the spikes are untraced.
- **The model was right about the national network.** At 150,000/s the p99 was about 250 ms for 100 s. Then one node of that shard fell behind, and nearly all twelve within 16 s. Every other shard deferred its crossing plans, and the mean node ended by steering two thirds of its requests.
- **The two later loads on 204 machines are void as measurements.** Each load had 48 hours to book, but 19.5 million operations need 122, so they met full airspace, and 41% and 25% were excluded. With kills they answered 77% of 150,000/s and 67% of 250,000/s.
  The empty disk's load had the same flaw. Each load now starts after the bookings of the earlier ones.
- A load of 50,000/s on twelve machines is void, because one generator machine started late.

### The failed verification

`verify` **failed** on the 31.2 million plans of those 204 machines: 385 lost plans, 31 wrong verdicts, 11 invalid conflicts and 67 wrong reads.

The export began 25 s after the collapsed last load, and did not wait for the nodes. The twelve regions then had eight different digests, so the replicas were not final, and a store's listing omits the crossing plans that it has deferred.
All 42 printed witnesses with a position lie in the last load's final 45 s. Missing plans would also explain the other kinds. **That is an inference:** the nodes' disks were reused before the result was read.
The export now waits until each exporting node is healthy and has a stable digest under `consistency=latest`. [Later runs](bug-early-export-loses-plans.md) reproduced the failure with early exports only, and the collapses on 48 and 384 machines below passed.

### A second run on the 204 machines

**Question.** The national network's shard fell behind at 150,000/s, and took the others with it. Is that zone the only limit? `local-rush` lacks it, and is the workload of 0.3.0's figures and of the targets.

Seed 905. They held 150,000/s for two minutes with no unhealthy node, at a p99 of 197 ms, and at 209 with a kill every 5 s. At 250,000/s every operation was answered, but generators were seconds late, so the p99 says little about the nodes.
0.3.0 had 146 to 167 ms at 150,000/s, on selected machines with the fastest at the busiest nodes.

**The verifications of this run and of the last three on twelve machines have no result.** The machines were left unattended, and were released before their output was read.

## A collapse with two exports

**Question.** Does an export during a collapse explain the failed verification? Forty-eight machines are the fewest on which one shard can fall behind three others, with kills and with the same export steps.
One run is exported twice: at once, and from other nodes after its state is final.

Commit 603c0b44, seed 904, 90,000/s for 35 s with seven kills. One shard's machines had one of their two processors switched off. 84% of the operations were answered, and `verify` passed all 3.3 million plans.
**The early export was not early.** It waited for the restarting nodes, began 33 s after the load, and had the final digest. So this run shows only that a collapse loses nothing; [local runs](bug-early-export-loses-plans.md) show the cause.

## Twelve machines, verified

**Question.** Are all answers right in ten minutes of the rush, and under faults? What do machines of 8 cores carry? One machine cannot hold those plans in twelve replicas, nor give twelve nodes 8 cores each.

Commit 603c0b44, seed 912, on 4 cores: ten minutes, then Dallas down, then five regions down. `verify` passed all 26.9 million plans, in up to 15 minutes on machines of 8 cores. `docs/scaling.md` has the figures.

- The ten minutes had no refusal and no unhealthy second, but a p99 of 237 ms against the earlier 165, with 0.36 stolen cores on the mean machine. Dallas's clients had 373, and the other regions' 135 to 244. Dallas's deciding threads waited 1.28 cores for the 0.88 that they ran.
- The index was full at about 26 million plans, 3 s before the last load ended, so 5.7% of that load got 429.
- On 8 cores (e83082bb, seed 913; 5.2 million plans passed), hosts withheld 1.1 to 1.2 cores of the mean machine and up to 3.2. At 100,000/s the p99 of the last 20 s was 208 to 277 ms, after 1,525 at the start. The busiest machine used 4.7 cores.

A first load of ten minutes is void, because one generator machine missed its start. A load now starts only when all of them are ready.

## The large run

**Questions.** Do many shards keep the promises and the latency when three plans in ten cross, with a node killed every 5 s? Does the national network's shard now refuse its excess instead of collapsing?
The run was meant for 960 machines, and would take about 900 core-hours. Only 240 were available, which pays for one run on 384.

Commit e83082bb, seed 921, 32 shards and twelve generator machines. The machines started in 5 minutes, and all nodes were healthy under 3 minutes later.

**The planned load, `local-rush` at 250,000/s, never started.** I had created the cluster for `rush`, to run both, and the generator refuses another workload's airspace. I had not rehearsed that combination.
Its twelve kills happened without load. The remaining time paid for one load, so the first question is answered only for the promises.

`rush` at 140,000/s had a p99 of about 200 ms through the warm-up and the first kill. The second kill struck the national network's shard, and **the cluster collapsed.** It answered 87% of the operations of the 60 s.
`verify` passed all 8.7 million plans, and all twelve regions had their digest.

| seconds after that kill, roughly | from the nodes' logs |
|---|---|
| 2 to 3.5 | The shard's other eleven nodes stop serving |
| 4.5 to 6 | Shards 7 and 0 do too |
| 7 to 10 | Most nodes of eleven more shards do, each for some seconds |

- **The limit on parts did not act.** It refused 68 plans a second, while the nodes counted 1.8 million requests for votes. [The bug file](bug-overloaded-shard-collapses.md#on-384-machines) has the likely reason.
- **Shard 0 was the generator's doing.** When all nodes of a shard had failed, it sent their requests to shard 0, whose nodes answered 2,000 a second each and were unhealthy for 44 s. It now spreads them over all shards. The Java client falls back to its configured addresses, so clients that share one address would do the same.
- **Five shards had almost no plans,** and two had none. I assume that the map's search stops improving once the national network bounds the busiest shard.
- The mean node had 13,800 incoming TCP segments a second, and its protocol thread used as much CPU as its deciding threads.

## Kills before and after the limit on parts

**Question.** The large run collapsed after a kill, and was the first on machines with the new rule for late votes. Does that rule make a kill worse? One machine cannot run 48 nodes without saturating.

Three alternating pairs on 48 machines of 2 cores, at 50,000/s for 30 s with six kills. Each pair had one seed and the same kills. Every operation was answered, and all six runs passed `verify`.

| build | p50 | p99 | p99.9 | mean node's cores | mean stolen cores |
|---|---|---|---|---|---|
| before, 603c0b44 | 99; 110; 108 | 238; 719; 1,564 | 588; 1,580; 3,408 | 0.67; 0.65; 0.71 | 0.12; 0.09; 0.23 |
| after, e83082bb | 105; 102; 102 | 272; 355; 332 | 540; 1,121; 849 | 0.71; 0.70; 0.72 | 0.20; 0.13; 0.14 |

So at this size it is no worse, and probably shortens the worst stalls, for about 5% more CPU time. No shard was as near its capacity as the national one of the large run.

## Next bottlenecks

1. The national network's shard, which is one zone. It would get 40,000 entries/s at 500,000 operations/s, and on 2 cores it does not survive a kill at 11,000. Its failure then takes the other shards with it.
2. Each replica's 18 µs a plan in the deciding threads, which limits twelve machines of 4 cores to about 60,000/s.
3. A restarted node's compilation and first touch of memory, which fill its machine for 15 to 50 s.

## One pool of threads, before it lands

**Question.** Stolen time on these guests is mostly the wake-up of a halted processor, which one large machine does not have. Does one pool of threads lower the latency and raise the capacity there, and how long should work wait before a further thread joins?
Two sets of twelve machines alternate the builds in opposite orders.

## Release 0.5.0 against 0.4.0

**Question.** On twelve machines of 4 cores, what are the p99 at 40,000 operations/s, over one and over ten minutes and with two starved machines, and the highest rate within twice the floor? Where does the time go now, and are conflicts, long routes and lossy links no slower?
One machine has neither these processors' wake-ups nor their network, and is full below 70,000/s. Hosts differ more than the releases, so each of three sets of machines runs both, and four more sets take the other questions at the same time.
