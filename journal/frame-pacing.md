# Pacing frames and syncs by deadline

## Problem

At 10,000 operations/s, twelve nodes spent 3.5 cores on protocol threads and 1.1 on log threads, mostly for each packet, sync and wake-up. A longer
flush interval only traded that for latency. There were also two schedules. Below a flush interval of 3 ms, links were urgent, ordinary or deferred. From 3 ms on, frames were sparse.
The random simulator ran only the second, although the first was the default.

## Design

One rule replaces both. Each entry, vote and log record gets a deadline from the slack of its link, and a frame or sync starts at the poll nearest to the earliest deadline.
The leader tells each peer how long its votes and watermarks may wait.

The overall p99 belongs to the regions with the highest floor: Seattle's is 85 ms and Chicago's 59. So a region whose commits are faster than the slowest region's takes a *tolerance*,
a third of the difference up to one flush interval. Its critical voter then needs no wake-up from its log thread.

## Options

Simulated time on the reference delays, 40,000 plans a second, equal traffic by region, one run of 3 s each (`VerdictTimer`). Counts are for one node and second.

| schedule, 2 ms flush | p50 / p99, ms | frames | syncs | wake-ups by a sync |
|---|---|---|---|---|
| three classes of links (commit 6fcf07f) | 72.0 / 88.4 | 5,085 | 770 | 541 |
| deadlines, no tolerance | 72.2 / 88.4 | 4,031 | 841 | 579 |
| **deadlines, tolerance up to 2 ms** | 72.7 / 88.4 | 2,795 | 604 | 190 |
| tolerance up to 3 ms | 73.1 / 88.4 | 2,549 | 548 | 191 |
| the same, and votes get half of the slack | 73.9 / 88.4 | 2,699 | 455 | 146 |

I expected the deadlines to give most of the gain. They save a fifth of the frames and no sync. The tolerance gives the rest, for 0.5 ms at the median.

| other settings, before and after | p99, ms | frames | syncs |
|---|---|---|---|
| 10,000/s | 88.4, 88.3 | 4,258, 2,548 | 716, 548 |
| 40,000/s, 4 ms flush | 93.5, 89.8 | 2,274, 1,791 | 250, 380 |
| 10,000/s, 6 ms flush | 96.4, 92.6 | 1,737, 1,453 | 167, 297 |
| 2 plans a second | 88.0, 88.0 | 1,138, 605 | 110, 19 |

The old sparse schedule made a critical vote wait for two flushes, which explains its 3.7 ms. A peer with a watermark lead is expected to stall, so its substitute gets no slack either.

## On nodes

Twelve secure nodes on one 32-core machine at 10,000 operations/s, three alternating runs each of commits deeda02 and 7139446. The protocol threads took 3.3 to 3.8 cores before and 2.7 to 2.9 after.
The log threads took 1.1 to 1.3, and 0.9. The warm-up was limited to 22 s, so the 8 s of the sample included the end of a cold start, which lasted longer before the change.
In the two runs that had settled before the next phase, a second's p99 was 90.5 to 91.3 ms after the change. The earlier commit's only settled seconds had 91.4 to 93.5.

The frames fell by 40%, and the CPU time by about a quarter. A profile shows why: no method stands out, and on these virtual machines each wake-up costs tens of microseconds. Two later changes remove wake-ups. Neither was timed alone.

| change | effect |
|---|---|
| Between flushes a partition is woken only for an entry of the node's own stream. Watermarks are merged, and wait 10 ms if no entry needs them. | A partition without local plans is woken at most at every second poll. |
| After a second without entries, the protocol thread polls every 4 ms and wakes no partition. | On three regions with a 4 ms flush, its wake-ups fell from about 500 a second to 262, and a partition's from 180 to 135. |

An idle node of that cluster still took about 0.15 core, on an overloaded machine. The target of 0.1 has not been shown. My first idle rule counted every message to the sequencer as activity, and the thread then kept most of its wake-ups.

## What failed

With 2% of the frames lost, one watermark lagged 487 ms. A fetch and its retry had both been lost, and the timeout started at 100 ms and doubled. It now starts at 25 ms
for a small gap, and doubles at every second failure.

## Polling by slack

The tolerance saved CPU in the fast regions, but spent none in the slow ones. `PollIntervals` now derives a node's polls from the same slack. With a 3 ms flush, Seattle polls every 0.6 ms.
Its critical voters and the next four regions poll about every millisecond. Regions with 9 ms of slack pass on their own commits only at a flush.

Each row is one unchecked run of the rush at 40,000/s on another quiet machine, without its first 8 s. The p99 depends on the pauses that a run caught, so compare the p95.

| schedule | deciding threads | p50 | p95 | p99 | protocol cores |
|---|---|---|---|---|---|
| two polls in each flush | 2 | 76.8 | 91.3 | 94.2 | 3.1 |
| by slack, where a poll may take a sixth of it; also a larger young generation | 2 | 78.6 | 90.6 | 93.2 | 3.2 |
| **a twelfth, and no tolerance within one flush of the slowest region** | 4 | 78.5 | 90.0 | 94.3 | 3.6 |
| **and a proposal wakes a protocol thread that has no slack** (0.7 core withheld) | 4 | 78.8 | 90.7 | 94.7 | 3.8 |

In the last run, 14 of 26 seconds had a p99 of 91 or 92 ms, against 8 of 22 in the row before. That is weak evidence of a gain under 1 ms.
Seattle's median stays 5 ms above its floor. On machines of two cores, a paired run had 10% more packets and a median 2 ms lower.
