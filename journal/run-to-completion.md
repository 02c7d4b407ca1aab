# One pool of threads for a node

**A plan now changes threads inside a node only at the voter's log, unless work has waited. On one large machine that gained a quarter of the context switches, at most 2 ms at the median, and no measurable CPU time. On twelve small machines the gain is within the hosts' noise.**
The target, a p99 within 20 ms of the floor, is missed. Times are in ms.

## Problem

An ordinary plan [waited nine times for a thread](time-table.md), six of them inside a process. On virtual machines a wake-up costs 40 to 200 µs of CPU time, and [up to 2.5 ms](idle-polling.md) on a busy host.
[Partitions](few-wakeups.md) and [event loops](api-threads.md) already shared threads, by two mechanisms, but not with each other or with the protocol.

## Design

The protocol, the partitions, the reader and the event loops are tasks of one `StepScheduler`. A thread runs every task that has work before it sleeps: the protocol, then the API, then the partitions in the order of their waits.
So one wake-up polls the peers, reads the requests, files and decides plans, and writes the answers. A node without slack also stamps in that pass, and the others at their next poll.

The difficulty is the watermark: the thread that is due to poll may be inside a costly plan.

| standby for the protocol | assessment |
|---|---|
| a thread that wakes at each poll | the old design, with one more handoff in each direction |
| a thread that checks every few polls | reasoned: a watermark is late by that period |
| a watchdog timer beside the leader's sleep | reasoned: two timers for each poll, and a grace period |
| **all idle threads wait for one `timerfd` in one epoll instance** | Linux wakes the thread that slept last. That is the previous poll's if it has returned, and otherwise a standby, at the same instant |

There is a thread for each task, so one is always free. Another thread is also woken for work that has waited 1.5 commit intervals. No limit by processors applies, except the [API's own](input-backlog.md), so an overloaded node shares its processors as before.
An idle event loop's epoll descriptor is registered in the shared instance. A busy loop polls on the protocol's wake-ups, while at least 32 requests are open.

The price:

- Netty's `ManualIoEventLoop` cannot change threads, so `StepEventLoop` repeats it, and reads one private field of `EpollIoHandler`. `ApiEventLoopsTest` fails if an upgrade removes that.
- Thread names no longer tell the work. Utilization and stall detection are by task, and each step reads its thread's CPU clock.
- All steps have the time slice of 0.3 ms. Deciding had 1 ms, so that the protocol preempted it.

`StepSchedulerTest` holds two long steps for each processor, and requires the protocol's polls to go on. `NodeStallTest` suspends a real node's thread inside a partition's step.

## Twelve nodes on one machine

An idle 32-core EPYC ran `rush` at 40,000/s as deployed, for 42 s, alternating old and new. The new build changed a setting every 4 s, and the old one ran the same intervals without effect. Four runs finished, and every answer passed the check.
The third pair timed out while the host withheld 4 to 10 cores. *Cores* and *switches* are those of the protocol, partition, reader and API threads, or of the pool.

| run | build | stolen s | nodes' CPU s | p50 | p99 | intervals: cores | switches a second | p50 | p99 |
|---|---|---|---|---|---|---|---|---|---|
| 1 | old | 21 | 821 | 82.9 | 106 | 15.5 to 17.1 | 43,600 to 46,000 | 81.5 to 83.7 | 95 to 110 |
| 2 | new | 2 | 753 | 82.8 | 118 | 14.0, 15.9 | 39,300, 40,800 | 79.9, 80.4 | 93, 94 |
| 3 | old | 26 | 703 | 82.2 | 101 | 13.3 to 14.5 | 41,600 to 46,900 | 79.8 to 86.9 | 93 to 110 |
| 4 | new | 180 | 784 | 85.5 | 109 | 15.5, 16.6 | 38,900, 38,600 | 83.7, 82.3 | 99, 97 |

The new build's intervals are those of its first setting; its totals include the rejected ones. The 2 ms are run 2 against the old runs' median interval, 82.0. Run 2 also had the least stolen time, so even that gain is uncertain.

| setting, in runs 2; 4 | cores | switches | p50 | verdict |
|---|---|---|---|---|
| another thread after 2/3 of a commit interval | 15.0; 16.0 | 40,100; 38,700 | 80.2; 83.0 | |
| **after 1.5 intervals** | 14.7; 15.3 | 33,900; 31,200 | 80.4; 84.9 | kept: a quarter fewer switches than the old build |
| every node stamps at once, and reads requests at every poll | 16.1; 16.5 | 39,100; 37,400 | 84.8; 87.1 | rejected: more latency and more CPU time |
| 1.5 intervals, and a poll may be 0.15 early or 0.3 late | 13.9; 15.0 | 30,300; 27,400 | 83.9; 85.4 | rejected: 2 to 5% of the CPU time for up to 3 ms |

Each cell has one or two intervals. So the fixed poll intervals stay. The 10 ms batches of events stay too, unmeasured: a partition with a waiting request already gets its events at every flush.

## Twelve machines of 4 cores

Two sets of machines alternated the builds. Only the last run of each set was verified.

| set | build | 40,000/s: p50, p99 | node's cores | stolen cores: mean, most | 75,000/s: p50; answered |
|---|---|---|---|---|---|
| 0 | old | 93.5, 131 | 1.40 | 0.15, 0.74 | 364; 82% |
| 0 | new | 99.4, 161 | 1.46 | 0.27, 1.04 | 222; 79% |
| 0 | old | 102.5, 211 | 1.46 | 0.24, 0.97 | 205; 92% |
| 1 | new | 101.1, 262 | 1.50 | 0.22, 1.66 | 136; 100% |
| 1 | old | 99.9, 259 | 1.51 | 0.26, 0.86 | 187; 91% |

A sixth run changed the wait for another thread every 5 s, among 0.2, 0.67 and 3 commit intervals. Its median intervals had a p50 of 125, 115 and 121.

## Other runs

These shared a loaded machine, so they show only large effects.

- One region on 4 cores took about 33,000 operations/s, which was the generator's limit. Old and new used 2.2 cores, with 2,400 and 900 sleeps a second, and 1,400 and 1,900 preemptions. A node that fills all 4 cores was not measured.
- Three regions passed `skyway verify` on 105,000 plans, with a pause of 1.5 s and a kill.
- **`bench features` was slower:** by a factor of 1.6 in successive runs, and 1.17 in simultaneous ones, as geometric means. Noise is part of that, but I found one cause in the code. A client that sends one request after another made its loop busy,
  and then waited for a poll at each call, where the old loop had blocked in between. Hence the rule of 32 open requests. `ApiEventLoopsTest` covers it; the benchmark was not repeated.
- Percolation, dense conflicts, long routes, large plans and several shards were not timed.

A timer interrupts the processor that set it, so a thread that goes to sleep sets it again if another did last. That should save one wake-up of a halted processor. It is reasoned: one noisy run showed no difference.

## Wrong guesses

- I expected one wake-up for each poll, about 1,000 a second, in place of four or five. A node still switches 2,700 times a second, including preemptions, against 3,800. At 1.2 cores one thread cannot finish a pass before the next poll, so two or three overlap.
- I expected a tenth of the CPU time. But the old threads already batched their wake-ups, and the work itself is unchanged.

## What stands in the way

- **Threads are still runnable for as long as they run,** 1.1 cores on machines that are half idle. One wake-up for each poll remains, and probably waits for a halted processor or behind the tunnel. A pool thread that spins until the next poll would avoid that, for up to a core. It was not built.
- **The voter's log has two handoffs.** The log thread cannot run the protocol's step itself, since that step may wait for space in the log. An asynchronous write that completes in the shared epoll instance would remove both.
- **The network stays:** three of the nine waits start in a socket, and the tunnel takes about 12 of the median's 30 above the floor.
- Emulated link delays expire only at a poll, which adds half an interval in each direction to every figure with `--link-delays`.
