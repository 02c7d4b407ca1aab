# TCP on links that lose packets

## Problem

At an MTU of 1,500 bytes, CUBIC carries about 3 Mbit/s over a long link with 0.5% loss, and the rush needs 20. A snapshot also filled the queue of a link without loss.

## Live connections

| option | assessment |
|---|---|
| BBR always | a prototype kept its throughput, but stalled for about 300 ms every 10 s to probe the round trip. It also paces every frame |
| **Reno, and BBR from a retransmission until 30 s after the last, restarted every 8 s** | chosen. Without loss nothing is paced, and a restart precedes each probe |

The base is Reno because an unprivileged process may not be permitted to return to CUBIC, and because a host's default may be BBR. Without BBR, or below a round trip of 5 ms, the host's default stays.

## Bulk connections

They always use BBR, under a limit (`SO_MAX_PACING_RATE`) that follows the queueing delay, because no fixed rate suits every link. These are single runs of the real transport
on a busy machine: one emulated link of 100 ms, no TLS, 20 Mbit/s of live frames, and synthetic chunks for 23 to 33 s, ramp included. Cells are the bulk rate in Mbit/s, and the live p99 above the one-way delay in ms.

| design | 100 Mbit/s | 500 Mbit/s | 500 Mbit/s, 0.5% loss |
|---|---|---|---|
| no transfer | | 0; 2 | 0; 79 to 83 |
| CUBIC | 59; 1,154 | | 3; 21,568 |
| growth of 25% in a round trip, 2% near the limit, decrease by 20% | 68; 182 | 381; 51 | 368; 87 |
| 12% and 1%, decrease from the delivered rate | 60; 15 | 367; 17 | 268; 76 |
| **the same, but a low delivered rate counts only with a long queue** | 62; 16 | 385; 14 | **358; 78** |

At 0.5% loss the target is met: 300 Mbit/s, and no higher live p99, which retransmissions dominate. **Without loss a transfer adds 12 to 14 ms instead of 10.** At 2% the second
pacer moved 294 Mbit/s. With the first, windows of 6, 12 and 24 MiB gave 205, 338 and 368 Mbit/s at 0.5%, so a node's partitions now share 24 MiB. All runs had socket buffers of up to 64 MiB, as in `deploy/skyway-sysctl.conf`.

## Twelve regions

The rush with trunk routes at 40,000 operations/s, as deployed, on one 32-core AMD EPYC, in alternating runs. After 10 s of warm-up came phases of about 15 s, and 10 s at 2%. Every answer was checked,
and 3.5% were exclusions. Cells are the plans decided each second, of 37,400, and the p50/p99 in ms of the plans that were due in the phase. A backlog carries over into the next phase.
*Wait* is the CPU seconds that the host withheld in the whole run of 5 to 7 minutes.

| commit | no loss | 0.1% | 0.5% | 2% | no verdict, of 2.43 million | wait |
|---|---|---|---|---|---|---|
| 9e396532 | 37,500; 87/285 | 33,700; 159/44,658 | 11,500; 29,240/∞ | 3,000 | 21,709 | 34 |
| 3e032461 | 37,200; 203/1,521 | 32,100; 757/18,600 | 33,000; 1,097/24,534 | 30,200 | 4,442 | 330 |
| 9e396532 | 37,400; 92/328 | 32,700; 330/∞ | 12,000; 30,234/∞ | 3,500 | 83,501 | 184 |
| 3e032461 | 37,500; 88/278 | 37,400; 176/752 | 37,400; 154/460 | 36,100 | 58 | 65 |
| 9e396532 | 36,900; 93/1,562 | 34,600; 540/∞ | 11,400; 30,530/∞ | 2,900 | 109,897 | 167 |
| 3e032461 | 37,400; 89/350 | 36,100; 345/2,124 | 35,300; 541/9,220 | 32,900 | 2,063 | 170 |

The links no longer collapse, but **only one run of three kept the full rate, and none a good p99.** The results follow the wait more than the loss, so this machine probably lacks the CPU for three
paced copies of each frame; that was not profiled. Without loss the p99 ranges overlap. CPU time was not recorded by phase, so "no more CPU without loss" is unmeasured.

Three regions at 10,000 operations/s decided every plan in one run. A typical second had a p99 of about 70 ms at 0.1% and 0.5%, and 105 ms at 2%.

## Narrow links

Single runs of those three regions, on an overloaded machine. At 20 Mbit/s the p99 was 146 ms, against 1,730 for 0.3.0. At 7 Mbit/s for 18 s, which is too little, **the new code was worse**:
about 3,500 plans a second against 5,000, and a p99 of 31 s against 24. The cause was not examined. Each restart of BBR overshoots a full link, which is one candidate.

## API connections

On a host whose default is BBR, a client's busy connection [stalled for 200 ms about every 10 s](time-table.md#why-the-slowest-were-slowest), in both directions.

| option | assessment |
|---|---|
| CUBIC | An unprivileged process may select only Reno and the default, unless the host allows more. |
| Reno on each accepted socket | One more system call for each connection, after BBR has started on it. |
| Reno always | It would slow a distant client's backup on the usual hosts, whose default is CUBIC. |
| **Reno on the listeners if the default is BBR** | Chosen. Connections inherit it. A large read over a link that loses packets no longer has BBR's rate; that was not measured. |

The load generator always selects Reno before it connects. **The Java client keeps the host's default,** because the JDK's `HttpClient` exposes no socket, so the manual tells its users.
The gain needs separate machines, and was not measured alone. `CongestionControlTest` reads the algorithm of an accepted connection.
