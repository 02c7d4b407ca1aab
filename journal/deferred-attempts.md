# Applying plans above an undecided one

## Problem

Plans were decided out of order, but stored in position order. While one shard had no majority, a single plan that crossed into it held `through` in
the healthy shards. Every later plan stayed in memory and in the log, until 128 MiB were reached and all plans were refused: after 229,300 plans on
3 regions of 2 shards, and after 81 s at 10,000 operations/s on 48 machines.

## Options

| option | assessment |
|---|---|
| a larger backlog | not built: it only moves the limit, and a restart replays all of it |
| void the attempt after a timeout | unsafe: its part may be committed in the other shard, and acknowledged |
| a second store above the gap, copied back later | not built: the copy follows the traffic, and a plan that is decided while a lower one still waits needs a side table anyway |
| blocks in arrival order | not built: every listing, digest and load would sort, to serve a rare case |
| **keep the undecided entry in the checkpoint, and its late verdict in a side table** | chosen |

`through` keeps its meaning. A second position, the append position, passes deferred attempts, and drives the log, snapshots, eviction and health.

## What the design needed besides

- **Deferral by elapsed time, not by distance in positions.** During a replay the partitions of one node are seconds of positions apart, so a distance
  would turn many ordinary shared plans into late plans.
- **A replacement waits for its deferred target.** Votes can admit it first, but the store keys a replacement by its target's position. A snapshot
  stops before such a plan, and continues once a vote request has decided the target.
- **The load interleaves deferred attempts with stored plans,** because buckets are in position order. It also loads the plans that were replaced
  above the first deferred attempt, which still count for that attempt.
- **The log reports an entry that a snapshot covers as discarded.** That used to mean void. It is ignored for a deferred attempt.
- **Dependent plans can fill the backlog too.** Above 32 MiB of deferred attempts, a new plan is refused if its dry run would wait.

## What failed

| first version | how it showed | change |
|---|---|---|
| restoring a snapshot also applied the decided attempts above its end | `SerialEquivalenceTest`, at once | the applier takes an upper position |
| health compared `through` with the clock | on real nodes: plans were decided, but health was 503 for the whole outage | it uses the append position, and `ShardOutageTest` checks it |
| eviction followed `through` | by reading: in a steady state the index grew with all traffic | it follows the append position, up to the earliest window of a deferred attempt |
| a lag of 250 ms always started a snapshot | on real nodes: about 70% of the plans were copied from peers during the outage | no such request once an attempt has been deferred for 1 s. A backoff after a peer sends a deferred attempt changed nothing: 585 messages in `ShardOutageTest` with and without it, now under 200 |

## Results

Three regions of two shards on loopback, without TLS, on a machine that was busy with other work. Two nodes of one shard were killed.

| run | result |
|---|---|
| one crossing plan, one dependent plan, then 320,000 independent ones | all 320,000 admitted. The log stayed at 48 MiB, and the live objects at 215,000 to 219,000. One node restarted with its disk and one with an empty disk. Session reads were answered, and afterwards all six digests were equal |
| the rush at 4,000 operations/s, with an outage of 66 s and one restart meanwhile | the independent checker passed on 267,818 plans. One healthy node deferred 2,517 attempts, while plans were still stamped for the failed shard |
| the same build, while other work starved the machine (the generator was up to 5 s late) | the checker passed, but the healthy shard refused about 40,000 attempts as overload |
| the same load, with plans for the failed shard refused before stamping | the checker passed. Nothing was deferred. The healthy shard's nodes answered 111,062 plans, refused 81 with 503, and gave two 504 |

The simulator has the outage as a random fault and in `ShardOutageTest`. The first 2,500 seeds deferred 48,369 attempts, and all passed.

## Ten minutes on 48 machines

Six nodes of one of four shards were killed for 595 s, during 670 s of the rush at 10,000/s (f4d3a33a; secure, 2 cores, routed). The independent checker passed on 4,878,233 plans.
These are first attempts of the operations that touch only the other shards, without those that the client sent to a stopped node.

| period | plans with a verdict | p50 / p99, ms | refused | pending after 10 s | reads answered | reads with 503 |
|---|---|---|---|---|---|---|
| before | 134,353 | 85 / 109 | 0 | 0 | 11,681 | 0 |
| the outage's first 5 s | 35,370 | 87 / 110 | 0 | 0 | 2,986 | 4 |
| the 41 s after a healthy shard's busiest node was killed and restarted | 277,512 | 86 / 136 | 0 | 0 | 23,730 | 39 |
| the rest of the outage | 3,902,745 | 85 / 108 | 0 | 10 | 334,995 | 973 |
| the shard's return | 312,101 | 85 / 106 | 1 | 0 | 26,938 | 53 |

- **0.3% of reads got 503, after 5 s.** One node had deferred 119 attempts at the start, and their cells and windows are enough to explain that share. I did not match the reads to them.
- The failed shard's running nodes refused plans in 3 ms at the median.
- The heap beside the index of live plans grew from 124 to 152 MB, and from 146 to 155 MB in 400 s on a node without deferred attempts. The process stayed at 2.3 GB.
- Plans in the first seconds after the return took up to 4 s, in the regions of the restarted nodes.

## Limits

- Digests were compared only up to `through`. They now [cover ranges above it](bug-digests-stop-during-outage.md).

## Details as built

These rules and values of release 0.4.0 are too detailed for the [manual](../README.md#documentation).

A committed attempt that stays undecided for 0.5 to 1 s after all partitions of its node have indexed it, as when another shard has no majority, is *deferred*: the store keeps its log entry,
and higher plans are applied. The state's digest, backups and the listings that it can change end below it. Only the plans that depend on it wait. Once those take 32 MiB in a
partition, further ones get 429. If plans across partitions fill that memory, every shard refuses such ordinary flights into this one, and from 64 MiB all such plans. At 128 MiB, the shard refuses all plans. An operator whose large plans fill another 32 MiB with their buckets can add no such flight.
