# Where a node's threads run

Twelve nodes, the network emulator and the load generator share 32 virtual CPUs. All rows are single runs of 25 s of the rush at
40,000/s unless they say otherwise. The host took between 0 and 8 cores at different times ("steal"), and that alone moves a p99 by
more than most changes do. So the CPU columns are more reliable than the latencies.

## Problem

Ten cores were idle, yet the busiest node's executor ran for 66% of each second and waited in a run queue for another 20 to 29%. It was
saturated at two thirds of a core, and its p99 was 200 to 300 ms.

One second of context switches showed why. The machine made 265,000 switches a second. The API, log and protocol threads woke on another CPU
four times in ten, with cold caches. An executor with a backlog never sleeps, so it never gets a new CPU by waking up. One sat
for 400 ms on the CPU of a real-time thread of the emulator, which took a third of it: the load balancer sees one ordinary task there,
and moves nothing. Half of all executors' waiting was behind those four threads. A network card's interrupts do the same on real hosts.

## Options

| option | node cores | executors' wait, cores | p99 | steal | |
|---|---|---|---|---|---|
| nice -10 only | 17.0 to 17.8 | 1.0 to 1.8 | 148, 156, 340 | 0.1 | since Linux 6.6, weight does not make a waking thread preempt |
| `SCHED_FIFO` | 18.5 | 0.1 | 212 | 1.7 | the generator waited instead: its lateness went from 2 to 126 ms |
| time slices of 0.3 ms (executor 1 ms) | 17.0 | 1.3 | 160 | 0.2 | Seattle's p90 above its floor fell from 15 to 12 ms |
| slices, and two fixed CPUs for each node | **13.4** | 1.0 | 226 | 0 | the protocol threads took 2.1 cores instead of 3.2; but a pinned executor cannot leave the emulator's CPU |
| the same, unpinned after 40 ms with 25% wait | 16.8 | 2.6 | 252 | 0.1 | the pollers, which share a CPU, unpinned each other, and an unpinned executor stayed where it was |
| **the same, moved off its CPU after 10 ms; pollers after 80 ms with 35%** | 14.2 to 14.3 | 1.9 | 99 to 100 | 0.1 to 1.3 | |

The last two rows include [zone priority](zone-priority.md), and the last also compressed references, so their difference in latency is not
the placement's alone. An alternating comparison of the fifth row with no pinning was lost to 4 to 8 cores of steal: four of its six runs
collapsed, and the other two had p99 286 (pinned) and 699 ms.

A node picks its CPUs by its index in the topology, and only where the machine has two for every node of the cluster. Nodes then need no
agreement, and a smaller machine is left to the kernel. Two clusters on one machine choose the same CPUs; their threads wait, and leave. The
sampling thread costs 0.017 core a node.

## The compiler started the collapses in the first second

Runs collapsed in their first second about one time in three, and the earlier entries blamed the host. One that collapsed with no
steal was profiled across the whole machine, in steps of 0.2 s:

| cores, from the start of the load | 0 s | 0.2 | 0.4 | 0.6 | 0.8 |
|---|---|---|---|---|---|
| C2 compiler threads | 14.7 | 12.1 | 10.9 | 8.2 | 6.6 |
| load generator, which needs 4.4 | 1.5 | 2.2 | 2.3 | 5.7 | 4.1 |

Real traffic takes about 40 branches a node that the warm-up did not, and all nodes recompile at once. The starved generator fell half a second
behind, ran out of descriptors and never recovered. The nodes stamped each plan within 2 ms throughout.

| option | result |
|---|---|
| `PerMethodTrapLimit=1` | 40% fewer deoptimizations, the same compiler time |
| `-C1ProfileBranches` | the same compiler time |
| **`SCHED_IDLE` for C2's threads once the warm-up has ended** | `percolation`, which had collapsed twice, had a p99 of 125 ms in its first second and 115 ms overall, with 2.8 cores of steal |

With 48 nodes on the machine at 10,000/s, the same change took the p50 from 3,584 to 91 ms and the p99 from 13,987 to 448 ms. They still compile
on 8 cores 20 s into the load. Later runs still collapsed under heavy steal and at 60,000/s or more, and [one](rush-tuning.md#a-shorter-flush)
without either.

## The idle policy stopped whole nodes

With two clusters on the machine, healthy nodes lost their majority for a moment and refused plans. A safepoint waits for a compiler thread
that is inside the JVM, and on a saturated machine an idle-policy thread gets 0.3% of a CPU. Of 246 safepoints, 22 took more than 20 ms to
reach, and the longest 772 ms. One `kill-five` run had 13 refusals in a surviving region, in a run whose five restarting JVMs also saturate
the machine; its history was not kept, so that this was the cause is a guess.

| option | first second of `percolation`, p99 | longest wait for a safepoint, saturated |
|---|---|---|
| `SCHED_IDLE` always | 125 ms | 772 ms (a second cluster warming up) |
| nice 10 and a 5 ms slice, so that every waking thread preempts | 617 ms; the generator was up to 550 ms late | not measured |
| **`SCHED_IDLE`, lifted when a runnable thread gets under 5% of 30 ms** | 133 ms | 26 ms in 31 safepoints (80 spinning processes) |

The sampling thread is itself stopped by a safepoint, so one that begins within the 60 ms before a starved thread is noticed can still be long.
Leaving the idle policy needs the privilege that raising a priority does, so a node without it never enters the policy.

# Release 0.2.0: no pinning

The placement above is in cd7baca. Its priorities needed root, and its pinning worked only with all nodes on one host, so it was
deleted. What remains needs no privilege: time slices, and a low priority for background threads.

Each row is one unchecked run of twelve secure, unprivileged nodes on a quiet 32-core machine: the rush at 40,000/s, with latencies
of seconds 9 to 17 and the nodes' cores in seconds 9 to 16. A script outside the nodes set the affinities and slices.

| option | deciding threads | flush, ms | cores | p50 | p99 | p99.9 |
|---|---|---|---|---|---|---|
| slices of 0.3 ms for all of the node's own threads | 2 | 3 | 20.1 | 79 | 99 | 115 |
| **1 ms for deciding, 0.3 ms for the collector too, the default for the store** | 2 | 3 | 19.4 | 78 | **96** | 104 |
| that, and each node on 8 CPUs that it shares with two others | 2 | 3 | 18.5 | 78 | 102 | 124 |
| that, and each node on 4 overlapping CPUs | 2 | 3 | 17.8 | 79 | 128 | 190 |
| that, and the deciding thread pinned | 1 | 3 | 17.5 | 84 | 893 | 1,030 |
| that, and the pollers pinned to a second CPU | 1 | 2 | 17.8 | 93 | 5,262 | 6,172 |

Affinity saves up to 1.6 cores, but any fixed mask costs latency, so no launcher sets one. The old code was faster than all of these
because it moved a thread that had to wait. The deletion therefore has a price on one host; it was not measured apart from the release's other changes.

## Scheduling as built

A node needs no privileges. It asks Linux for short time slices, so that on Linux 6.12 or later its threads preempt the JIT compiler.
It lowers the priority of the warm-up, the optimizing compiler, concurrent marking, checkpoints and compaction.
