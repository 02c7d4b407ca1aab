# Few wake-ups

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

## What remains

**Neither change's gain has been measured at 40,000 operations/s.** Collector pauses, compiler time and the API's wake-ups are unchanged.
A leader knows when its next commit is due, so at a low rate it could poll often only then.
