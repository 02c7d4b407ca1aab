# Packets on machines with two cores

## Problem

48 machines missed a p99 of 120 ms at 40,000/s, and one of 204 was saturated at any rate. I attributed each slow plan to its stamping node. Two or three nodes had
most of them, in every run, and each of those machines used 1.3 to 1.5 of its two cores. Collections (6 to 18 ms every 1.5 s) and compilation (up to 0.1 core in those nodes, and once 0.23) were minor.

| one saturated machine, with 2,240 requests and 9,500 entries a second | cores |
|---|---|
| the network's tunnel, for 2,100 packets in and 1,900 out | 0.44 |
| deciding, API and protocol threads | 0.24, 0.23, 0.19 |
| log, store and compiler | 0.11 |

Every thread's profile was flat. Idle and lightly used machines put a packet at about 130 µs outside the process and 35 inside, and bytes at nearly nothing.
**The machines differ more than any design below.** In one run, the deciding thread took 0.05 to 0.22 core for about the same entries, and a machine's rank changed within minutes.

## Between shards (72c953bd)

| change | reason |
|---|---|
| Probes of other regions start after 100 ms of silence, not 50, and end 250 ms after the local node answers, not 10 s. An unused shard is probed every 250 ms. | A ping passes four queues. So a node that was 50 ms behind found each quiet neighbour late, and pinged 11 more nodes of that shard 20 times a second, which kept it behind. |
| Above six packets a flush, a node asks for an interval on all its links, and parts are stamped that much further ahead. | At 78 shards, the busiest network's node has 20 neighbours: a modelled 9,000 packets a second, or 1.5 cores. |
| A vote on a doomed attempt is no longer sent at once. | 6% of the rush is doomed, and about 1 plan in 8,000 waits for another. |

Offline, no node of the earlier 17-shard map stands out: the busiest eight have 0.54 to 0.58 modelled cores. So the map did not saturate that node. The probes fit its 4,000 incoming packets
a second at half the rate, but I found them by reading, and did not reproduce that run. `ShardPacingTest` counts packets for the first two changes. None was timed alone.

## Inside a shard group: no gain

A busy node's links carried 115 to 190 frames a second, about twice what the entries' deadlines need. A frame with a vote takes waiting entries along, which need a vote in turn.

Consecutive runs differ by more than these options do. So an uncommitted build switched between them every 3 s by the wall clock, on all 48 nodes at once. Each row has 12 to 15 s of one verified run.
Latency starts at the actual send, about 2 ms after the intended one.

| run | option | packets in, per s | mean machine, cores | p50 | p99 |
|---|---|---|---|---|---|
| 1 | unchanged, in three slots | 1,930 | 0.96 | 96 to 97 | 124, 129, 138 |
| | twice the [tolerance](frame-pacing.md) | 1,700 | 0.92 | 98 | 127 |
| | the same plus 4 ms in every region | 1,490 | 0.85 | 101 | 128 |
| 2 | unchanged: polls by slack | 2,140 | 1.01 | 93 | 133 |
| | a poll every 3 ms | 1,930 | 0.97 | 95 | 136 |
| | every 2 ms, with the earlier tolerance; with at least 4 ms | 2,020; 2,000 | 1.03; 1.02 | 93; 94 | 292; 138 |
| | every 1.5 ms, with a tolerance of 7 ms | 1,860 | 0.98 | 94 | 131 |
| 3 | **unchanged** | 2,190 | 0.97 | 89 | 115 |
| | a vote waits 3 ms and twice its own delay after the last frame | 1,910 | 0.94 | 91 | 126 |
| | 6 ms, for entries too (00df8358, reverted) | 1,490 | 0.88 | 95 | 124 |
| | the same with the whole slack; and with 9 ms | 1,370; 1,230 | 0.85; 0.83 | 97; 101 | 120; 121 |

I expected a third fewer packets to end the saturation. They saved 0.09 core, where the cost above predicts 0.23, probably because packets in a burst share the tunnel's wake-ups. The median paid 6 ms.
I had also blamed polling by slack for a median of 101 ms, against 92 in an earlier run. Run 2 refutes that.
