# Milliseconds between a request and its verdict

## Problem

The p99 at 40,000 operations/s was 98 to 104 ms against a floor of 85. The median plan took 7.8 ms more than its floor, nearly all of it
waiting for the next poll of some thread. Halving every interval would have cost about 3 cores, and CPU was already over budget.

## Method

Two runs of one build differ by more than most of these changes gain. So a temporary switch changed the setting on all twelve nodes
once a second, in a cycle, and latency and CPU were grouped by setting. Each setting then meets the same host and the same part of the rush.
The 9 or 10 seconds of a setting are enough for a median, but its p99 depends on whether it caught a bad second.

## Which frames matter

A commit waits for one vote: that of the sixth-nearest peer. Of a node's 11 links, one to three can delay it, and most have more than 7 ms
to spare. So the few get more frames and the many get fewer. Each row adds to the one before, in one run of 60 s.

| change | excess over the floor, p10 / p50 | Seattle, p50 / p90 | cores of the four core threads |
|---|---|---|---|
| a frame to each peer every 2 ms | 6.6 / 9.3 | 8.4 / 12.8 | 12.12 |
| an urgent voter syncs in the poll that received the entries, and the log thread wakes it to vote | 5.5 / 8.3 | 7.4 / 12.6 | 12.30 |
| entries go to urgent voters at every poll | 5.1 / 7.8 | 6.9 / 11.0 | 12.29 |
| the API wakes the executor when its poll ends | 4.8 / 7.7 | 6.6 / 11.2 | 12.53 |
| the executor wakes the API after a batch of verdicts; the API's own timer goes from 0.8 to 1.2 ms | 4.7 / 7.5 | 6.4 / 11.1 | 12.46 |
| links with time to spare send every 4 ms | 4.8 / 7.4 | 6.4 / 10.3 | 12.21 |

So 2 ms cost a tenth of a core. The earlier estimate of 1.2 cores for the first two changes was wrong by a factor of seven: it
assumed two urgent voters for every region, and that every node is one.

The urgent voters used to be the fifth- and sixth-nearest peers. The fifth now counts only if it is within 4 ms. The seventh counts if it is within
2 ms, because it then covers the sixth's pauses: Seattle's sixth peer is the busiest node. This went in with the second row.

The price of deferral is that a third region learns a commit later, which the residue waits for.

| frames on links with time to spare | `percolation`: cores, excess p90 / p99 | `conflicts` |
|---|---|---|
| every 2 ms | 12.63, 11.7 / 20.8 | 10.64, 11.4 / 21.3 |
| every 4 ms | 12.11, 11.7 / 21.0 | 10.22, 12.1 / 21.8 |
| **every 6 ms** | 11.98, 13.2 / 23.1 | 10.23, 13.6 / 24.0 |

The overall p99 was 94 to 96 ms in all six. In the rush, 6 ms saved another 0.4 core over 4 ms and had the lowest tail, so it was chosen. Both
ends of a link must agree, by a flag that older releases neither set nor read.

## Where the rest goes

Timestamps on one plan in eight, in Seattle, with 4 ms deferral. The total is 5.7 ms at the mean.

| stage | mean, ms | p99 |
|---|---|---|
| the generator sends | 0.21 | 2.2 |
| the API reads and parses | 0.71 | 1.8 |
| the executor files the plan | 0.55 | 3.7 |
| the sequencer stamps it | 0.49 | 1.3 |
| the commit, above the floor: two polls, a sync of 0.5 ms, and the emulator's 0.6 ms | 2.57 | 5.5 |
| the executor hears of it | 0.35 | 3.3 |
| the verdict | 0.13 | 1.3 |
| the API writes | 0.25 | 1.3 |
| the generator reads | 0.43 | 3.3 |

Four polls of 0.5 ms remain. Removing them needs a wake-up for each frame and request, which is ten times as many.

## Other changes

| change | its own effect |
|---|---|
| A pinned thread that leaves its CPU goes to one that no node has chosen | The executors' wait for a CPU fell from 1.31 to 0.77 core. A trace had shown that other nodes' displaced threads caused three times as much of it as the emulator. |
| It returns at once if it waits there too | At 60,000/s the spare CPUs are crowded, and an executor waited there for 30 to 50% of a second while its own CPU was free again. In two runs that switched every 2 s, the p99 was 103 to 229 ms without the return and 98 to 100 ms with it. |
| Young generation of 384 MiB, not 192 | 0.65 to 0.32 pauses a second, 7.0 to 8.4 ms each, in separate runs. The RSS rose by under 100 MiB, because the heap was already touched. |
| Executor steps of 0.7 ms of positions, not 2.5 | No gain, and 0.2 core more. Dropped. |
| Proposals straight from the API to the sequencer | Not built. With the wake-up it could save only the 0.55 ms above, and it needs admission control on two threads. |

## Packet loss

With 0.1% loss the p99 fell from 152 to 105 ms without a change to the [transport](peer-transport.md), in single runs. The cause of the old
figure was probably not the retransmissions, which three connections hide. At that loss CUBIC's window settles near 40 packets, and a frame every 2 ms
on a 100 ms link needs 50, on each of the three. A deferred link now has 7 to 15 in flight. The urgent links are still limited by their
windows at times, but those are shorter. The first 10 s under load, while some links have yet to notice the loss, have a p99 of 111 to 132 ms.
