# Few wake-ups

[One pool of threads](run-to-completion.md) has since replaced these threads.

## Problem

Twelve nodes took 4.4 cores at 1,000 operations/s, against an estimated roofline of 1.5. A timed sleep costs about 40 µs of CPU time on these virtual machines.
Four deciding threads woke 1,080 times a second on each node, and spent 42% of their time sleeping and waking. Each vote between two partitions was another wake-up in series.

## Options

| option | assessment |
|---|---|
| one deciding thread | saved 0.4 core in a prototype, but one costly plan delays all areas, and the rush saturates it |
| a controller that sets the thread count by utilization, as for the [API](api-threads.md) | not built: it reacts only after a sample, and a long step holds the partitions that share its thread |
| run the partitions on the protocol thread, with a standby thread that takes over its polls | not built: it saves one wake-up in each poll, an estimated 0.25 core. The sockets would have to change threads, or a costly plan delays a watermark |
| **any thread runs any partition's next step** | `StepScheduler` |

A producer wakes the first thread if all sleep. That thread runs every partition with work, starting with the one that last answered a client. Another thread is woken for work that has waited
two thirds of the node's commit interval: 0.4 ms in Seattle, and 2 ms in Chicago. The protocol thread's polls notice such work during a long step. Timers share a grid of 10 ms, and the utilization
comes from the threads' CPU clocks instead of a task that woke each of them.

The price: the connections between shards stay on the first thread, so a long step of any partition can delay them, where only the first partition's did.

## Pacing

A poll may take an eighth of a region's slack instead of a twelfth, down to one poll in each flush interval. The [tolerance](frame-pacing.md) may reach two flush intervals instead of one.
A prototype used all of the slack, and raised the simulated median from 74 to 81 ms. This takes less, because slack also hides collector pauses.

## At 40,000 operations/s

Twelve nodes ran as deployed on one 32-core EPYC, unchecked, with b7152a8d9. Cores are those of seconds 10 to 25 of the load, or 15 to 25 at the lower rate.

| operations/s | all | partitions | API | protocol | store | log | compilers | p50 / p99, ms | stolen cores |
|---|---|---|---|---|---|---|---|---|---|
| 1,000 | 3.36 | 0.54 | 0.50 | 1.37 | 0.07 | 0.44 | 0.20 | 75 / 89 | 0 |
| 40,000 | 16.5 | 6.4 | 3.6 | 3.2 | 1.4 | 1.0 | 0.7 | 84 / 102 | 2.4 |
| 40,000 | 16.6 | 6.8 | 3.6 | 3.3 | 1.1 | 0.9 | 0.7 | 86 / 103 | 4.1 |
| 40,000, with the parallel collector and default inlining | 18.0 | 6.7 | 3.7 | 3.6 | 1.1 | 0.9 | 1.4 | 85 / 134 | 1.9 |

Dallas's API threads took 55 µs for a request, and the other regions' 103. That fits 36 µs for a request and 215 µs for a wake-up, so I expected larger batches to save about 3 cores.

## Spending all slack: rejected

Seven regions have 14 to 26 ms of slack. In a prototype they read requests and passed on commits once in a quarter or a third of it, woke the API once for all partitions, and gave their voters longer to sync.
Twelve nodes on 11 cores changed the schedule every 5 s. The cores are those of the partition, API, protocol and log threads. Other work on the machine decided the p99s.

| schedule | cores at 9,000/s | p50, ms | Dallas's API, ms/s | cores at 1,000/s | p50, ms |
|---|---|---|---|---|---|
| as released | 4.70 | 78.9 | 152 | 2.23 | 75.1 |
| a quarter of the slack | 4.56 | 83.7 | 129 | 2.27 | 79.5 |
| a third; votes get half of a link's margin, and idle links 18 ms | 4.29 | 85.6 | 117 | 2.13 | 81.2 |

So 3% of the CPU time costs 5 ms at the median, and 9% costs 7 ms and brings a third of the plans as close to the p99 as Seattle's. On a busy host that would raise the p99. Commit f633b9dc5 has a simpler form of the second row.

The guess was wrong because the busy links are those without slack. By the intervals, about 40% of the frames pass between the five slowest regions and their critical voters, and a millisecond there is a millisecond of the p99.
Frames fell by only 5%. This machine's wake-ups also cost less than half of the EPYC's, so the gain there may be higher; it was not measured.

## JVM options

Two nodes of one cluster took 4,000 requests/s each, at the same time, with different options. Each row is one run.

| option | CPU time under load | verdict |
|---|---|---|
| a young generation of 384 MiB, and a longer allocation prefetch | equal | rejected |
| no loop unrolling, vectorization, peeling or range-check elimination | 2% less, and 15% less compiler time | rejected: with similar options the engine alone took 3% more, and a lossy link's packets about a third more |
| that, fewer loop passes, and inlining of a receiver with half of the calls | 3% less, and 7% less compiler time | likewise |

On one processor, C2 now compiles only the cipher and `core/link` (`single-core.directives`). Three such nodes at 2,100 operations/s in all had a protocol thread of 0.144 core with C1 alone, and 0.093 with the directives.
`DatagramWarmUp` took 5.2 s with C1, 2.7 s with C2 for the cipher, 0.6 s with the link too, and 0.5 s with all of C2. The collector no longer has more threads than the machine has processors; that was not timed.

## Against 0.3.0

Twelve nodes as deployed on one 32-core EPYC took `local-rush` at 40,000/s for 30 s, in alternating runs of 9e396532 and 8365e17f3. Figures omit the first 10 s. Only the last run was checked, and it passed. Every run decided 37,200 plans a second.

| build | cores | partitions | API | protocol | log | store | p50 | p99 | p99.9 | p99 of the first second | stolen cores |
|---|---|---|---|---|---|---|---|---|---|---|---|
| 0.3.0 | 20.0 | 8.3 | 4.4 | 3.8 | 1.0 | 1.5 | 82 | 121 | 159 | 1,284 | 0.03 |
| 0.4.0 | 15.5 | 6.3 | 3.4 | 3.1 | 1.1 | 0.6 | 81 | 94.6 | 103 | 98 | 0.02 |
| 0.3.0 | 19.8 | 8.3 | 4.8 | 3.5 | 0.9 | 1.2 | 89 | 259 | 358 | 749 | 1.6 |
| 0.4.0 | 16.7 | 6.9 | 3.7 | 3.3 | 1.1 | 0.6 | 82 | 97.0 | 113 | 95 | 0.1 |
| 0.3.0 | 19.9 | 8.6 | 4.4 | 3.8 | 1.0 | 1.1 | 81 | 113 | 153 | 448 | 0.05 |
| 0.4.0 | 15.0 | 6.2 | 3.3 | 2.9 | 1.0 | 0.6 | 81 | 94.4 | 105 | 95 | 0.01 |

**The CPU time is 0.78 of 0.3.0's, and the target was 0.5. The p99 misses 92 ms by 2 to 5.** Ratis was not run again. At 1,000/s the new build took 3.7 cores on this machine, against a target of 3 and 3.36 on the earlier one.

## Independent test

A tester (a model) read the changes to authentication, the shared quota, the feed pages and the idle probe, and found no defect. One promise check of three secure regions over HTTP/2, with a termination and a partition, passed all 64 checks.
Three nodes on one processor, installed under a path with a space, decided 150 of 150 plans. The JVM there writes one line to standard output, `2 compiler directives added`; the JSON log is on standard error. `-XX:-DisplayVMOutput` removes the line, but would also hide thread dumps and the reason of an exit for lack of memory.

## What remains

The five slowest regions all have a p99 of 95 to 101 ms, although their floors range from 79 to 85. Their medians are 5 to 9 ms above the floor. So San Francisco, Los Angeles, Miami and Boston should have less tolerance, not more; that was not tried.

The load probe no longer wakes an idle API thread. That gain was not measured alone, and the API took 0.50 core at 1,000/s before and after.
A refusal by the replica no longer builds two stack traces, and a buffer's reservation takes one lookup. Together they took such a refusal from 38 to 31 µs, in one run each.
A leader knows when its next commit is due, so at a low rate it could poll often only then.
