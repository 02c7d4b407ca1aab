# Live frames in datagrams

## Problem

A verdict needs eleven watermarks, so a retransmission on any inbound link delays it by a round trip. With [BBR and three copies](congestion-control.md), twelve regions at 0.5% loss
had a p99 of 0.5 to 25 s, and sent three to five times their loss-free bytes.

## Design

| decision | reason, and the alternative |
|---|---|
| Sliding-window Cauchy codes over GF(256) | In one-link prototypes at 2% loss, the p99 above the delay was 146 ms with retransmissions alone, 76 with a parity packet for each frame, 44 with Reed-Solomon for each frame, and 8 with a sliding window. |
| No repair packets without loss; one loss starts them on all of the node's links | Otherwise each of eleven links pays a round trip for its first loss. |
| Repair packets precede a frame's last packet | Only the last segment of a `UDP_SEGMENT` batch may be short. A frame then passes the kernel once, without padding. |
| A link belongs to one TLS connection | Restarts, new keys and refused connections need no new protocol, and no duplicate filter remains. |
| The fallback is the earlier TCP path | Links between shards need it anyway. Packets in flight finish over it, so a switch loses nothing. |
| Congestion is a deficit of 40 ms over several rounds | With my first rule, two slow rounds in a row, `SlowMinorityTest` had 107 ms instead of under 100 with jitter, and a policer got 1.59 times the payload. |

[Saturated links](saturated-links.md) later got one congestion control, in the link.

## Two carriers

Twelve secure regions on one 32-core AMD EPYC, at an MTU of 1,500, under `audit`'s load of the rush at **20,000** operations/s, so the bandwidth caps are halved too. Three alternating runs had 10 s of warm-up and then consecutive phases of 4 to 10 s.
These histories were not checked. Cells are the p99 in ms; every plan of these phases was decided.

| phase | UDP with the JDK's AES-GCM | Netty's QUIC datagrams, with BBR | target |
|---|---|---|---|
| no loss | 92.4; 91.0; 90.5 | 95.7; 95.6; 92.7 | |
| 25 Mbit/s | 93.6; 91.8; 92.1 | | + 15 |
| 0.1% loss, from its onset | 103.1; 92.7; 92.4 | | + 5 |
| 0.5% | 92.6; 90.9; 91.1 | from its onset: 102.0; 107.4; 106.1 | + 5 |
| 2% | 93.5; 91.4; 92.1 | 99.9; 101.6; 99.0 | + 10 |
| 1% reordered, with repair packets still on | 91.9; 91.9; 91.9 | | + 15 |
| 0.5% in bursts of 8 | 123.3; 123.7; 117.8 | | + 30 |
| cores of the protocol threads, without loss | 3.49; 2.95; 2.99 | 5.78; 6.00; 5.60 | |
| the same at 2% | 4.07; 3.58; 3.74 | 6.59; 6.74; 6.60 | |
| CPU seconds that the host withheld | 37; 2; 1 | 48; 14; 1 | |

QUIC nearly doubles the protocol thread's CPU time, so UDP stays. The QUIC carrier is in commit 9f1ee20a.
With loss, the busiest node sent at most 1.3 times its loss-free bytes, which are 1.09 times the payload in simulation. All nodes together sent 1.8 times, because a small frame also gets a repair packet.

Against TCP without loss, twelve nodes at 3,000 operations/s filled eleven busy cores. Their protocol threads took 1.52, 1.29 and 1.33 cores against 1.41, 1.49 and 1.46, and the p99 was 417, 141 and 197 ms against 1,279, 210 and 95.
That is within the noise: the clear saving that I expected is not shown.

## What failed

**The first version collapsed at 40,000 operations/s, without any injected loss.** A short JIT warm-up had saturated the machine, so TCP's p99 was 0.8 to 8 s too, but TCP decided 37,500 plans a second and the datagrams 26,000 to 29,000, with
1.6 times the bytes. That run recorded no drop counters. A receive buffer of 36 KB reproduced the symptoms at 3,000 operations/s: a paused receiver's overflow looked like burst loss, whose repair packets then filled the buffer sooner.

| single runs with that buffer | Mbit/s in all | dropped datagrams | p99 | stolen cores |
|---|---|---|---|---|
| first version | 491 | 55,630 | 5,242 | 0.17 |
| several sockets if `rmem_max` is small; overflows inferred from arrival times | 628 | 23,237 | 3,714 | 0.20 |
| **overflows read from `SO_MEMINFO`; a link's burst length no longer applies to the node's other links** | 140 | 104 | 139 | 0.01 |

The run at 40,000 was not repeated.

## What remains

- **Bursts miss by up to 3 ms.** They followed single losses, which lower the measured run length for 16,384 packets. A simulation of 3 s with bursts alone gave 102 ms against 88.
- AES-GCM takes 1.5 µs for a packet once C2 has compiled it, and 63 µs under C1, hence `DatagramWarmUp`. A node with one processor never runs C2; its cost was not measured. The JDK's cipher also allocates for each packet.
- A receiver accepts only the next epoch, so 2²³ unanswered probes, or 80 days of blocked UDP, leave a connection on TCP until it is reopened.

## Independent review

A reading of the keys, nonces, replay window, key updates, memory limits, repair decoder and refusal reports found no defect.
Unlike RFC 9147, a sender changes its key by record number, without an acknowledgement.

Two runs of three secure regions on three shared cores, each with 33,000 mixed operations at 300/s, had no wrong answer:

| fault | effect |
|---|---|
| UDP blocked on all links in mid-run | about 1 s of 503 answers, then a p99 of 62 ms on TCP |
| UDP blocked into one region, or out of one link | a p99 of 77 to 90 ms for about 5 s |
| MTU lowered to 1,300 | verdicts of up to 1.5 s for about 5 s, and a median 15 ms higher for 10 s more; [fixed](saturated-links.md) |
| 58,765 repeated, altered and truncated datagrams | no node exited |
| 3% loss in bursts and 5% reordering, with kills, pauses, an empty disk and a restart of all | all nodes recovered |

## Details as built

These rules and values of release 0.4.0 are too detailed for the [manual](../README.md#documentation).

| concern | mechanism |
|---|---|
| loss | For up to 30 s after a loss on any link of a node, its frames have repair packets: linear combinations of recent packets, from which the receiver computes lost ones. Their number follows the link's rate and run length of losses. The rest is retransmitted. |
| rate | A link is *congested* while it delivers less than it is given, or its path's queue grows beyond 20 ms. It is then paced at its measured capacity, and repair packets get only the unused rate. For 20 s afterwards its rate stays within twice that capacity. |
| security | Each direction has AES-GCM keys exported from the link's mutual TLS connection, a replay window, and a new key for every 2²³ datagrams. |
| fallback | Probes select datagrams of 1,452, 1,352 or 1,200 bytes. Until one returns, and after a stall of 200 ms and two round trips, the same packets use the TCP connection. |

A link ends with its connection, and only a refused TCP connection shows that a process has stopped. Snapshots and large fetches have their own connection, which uses BBR, and slows down when the path's queue exceeds 3 ms.
