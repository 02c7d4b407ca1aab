# A large cluster's first overload opens all connections at once

Reports: [the runs with 12 regions of 16 shards](full-shard-on-separate-machines.md)
Status: fixed, but not measured on separate machines

When the national shard first became full, healthy shards were overloaded too, for 8 s. In 10 s, 1,438 of 16,500 local plans were refused, 71 got no verdict, and 4,104 national plans had no known outcome.
Up to 29 of the 180 other nodes did not serve, or did not answer the monitor. The national verdicts fell to 470 a second, and then recovered by themselves at the same load. Every answer was right.

**Cause,** from counters and the source. A node connects to another shard's nodes in other regions at their first use. Once the local node of a shard misses about three pings, [it probes all regions](shard-failover.md), which is eleven TLS handshakes for each shard.
The handshakes and their compilation delay other nodes, whose neighbours then probe too. Credits do not cover that work. A busy node also finds all its neighbours late at once, and contacts 165 nodes.

| mean node of a healthy shard | before | during those 8 s, highest | the same step in the next load |
|---|---|---|---|
| connections opened a second | 0 to 1 | 35 | 0.1 |
| cores: the threads of the handshakes; the compilers | 0; 0.03 | 0.17; 0.34 | 0; 0.02 |
| cores of the process | 0.47 | 0.92 | 0.50 |

The mean node's count of opened connections rose from 103 to 259, and the episode ended when it stopped rising. The next load had the same step, with one node dead, and refused no local plan.
That control also had compiled code for every other path of an overload, and less stolen time on the national machines, so it does not isolate the handshakes.

On the other set of machines, the first load was a rush at 20,000/s on cold nodes. For about 12 s nodes lost their majority and handshakes timed out, and 20,246 operations got no answer. The count was 331 before that set's first overload, which did not spread.

**Fix.** A probe that opens a connection needs a token (`ConnectionBudget`). A worker has one for each other region, and gets two more a second, for the nearest regions first. So one failed shard is still probed everywhere at once.
A shard that has reported a backlog gets no burst, because all senders would aim theirs at its nodes. The node that a failover actually uses needs no token, and if it fails too, all others are probed.

| rejected option | drawback |
|---|---|
| Open these connections slowly after the start | About 1,850 connections for each node with 85 shards |
| Only a rate | Detecting that many shards are unreachable would take a minute |
| Probe one further region at each missed ping | In an overload the other regions are late too, so all are soon probed |

**Cost.** Without tokens, a first failover past two failed regions takes up to 0.7 s longer. A congested shard's failed node has its work spread over eleven regions only after 5 s.

**Tests.** `ShardDirectoryTest`: after 0.5 s of silence in its region, a node of 16 shards has contacted at most 26 nodes elsewhere, against 165. For one congested shard it is 1, against 11.
The overload itself needs separate machines (`lab/multi-host/host.py overload`), and was not run again. So it is not shown that the handshakes were its only cause.
