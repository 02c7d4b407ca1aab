# Credits between shards

## Problem

[A full shard collapsed](bug-overloaded-shard-collapses.md), and took healthy shards with it. Release 0.4.0 published a *share* of crossing plans, which had three faults.

- It was open loop until it had detected an overload, for 0.2 to 1 s, and a dead node counted as one without delay.
- It limited no requests for votes. A node that failed or lagged made all shards of its region request every vote from one neighbour, which then lagged too.
- Its other limits applied to each sender, so their sum grew with the shards.

## Design

It acts from cluster version 6 on. Before that, `PartThrottle` and `PartShares` work as in 0.4.0.

**The grant.** The header of every batch between nodes has a `Grant`, so there is no new message or packet. It says how far the shard's fastest majority of live nodes is behind (`GroupBacklog`).
A sender's credits for the entries older than that return. As in CockroachDB's replication admission control, a return is a watermark and not a count, so a lost grant or a restart leaks nothing, and a silent shard returns nothing.
A peer counts as faster than the granting node only once it has said so. It says so only when that node has a backlog, so a healthy group sends no reports.

**The window** (`CreditWindow`) is the credits that returned in the last 300 ms, or 120 ms in congestion, plus base credits. The first terms of all senders sum to what the shard really processed.
The base credits are a budget that `GrantIssuer` divides by the number of senders: 8,192 without congestion, and otherwise 50 ms of the shard's entries. A full shard thus has a backlog near 140 ms for any number of senders,
and the senders' rates converge to equal shares, as in TCP Vegas. The receiver keeps no state for any sender.

**Waiting** (`PartCredits`). A plan without a credit waits before it is stamped, in a queue for that shard. It gets 429 after 400 ms if the queue grows, and after 900 ms if it shrinks, as after a burst or stall.
From then on the excess gets 429 at once. Urgent plans and cancellations may hold twice the window, and the queue is [fair among operators](shard-fairness.md). A shard's own plans take credits too, which replaces their limit at 400 ms of delay.

**Votes** (`VoteTransport`). A node that gets no pushes from a shard asks *its own replica* in another region for the outcome. That work falls on the healthy shards, each with its own part. It asks the other shard itself only in these cases:

| request | limit |
|---|---|
| the first, for a plan that this node stamped or that a replica awaits | only while neither that node nor the local one has had a backlog in the last 5 s |
| a repeated one | `RequestCredits`: 25,000 a second for all senders together, or 5% of the entry rate after a backlog |
| that for the lowest undecided attempt | none |

A node that is 100 ms behind its majority is bypassed like a failed one, and from 500 ms on it no longer pushes votes to partitions that have voted. Once the nearest substitute is loaded, each shard of the region uses another region.

## Options

| option | result |
|---|---|
| Counted credits, which the receiver hands to each sender | Not built. It needs state and a demand report for up to 1,000 senders, and a protocol for lost grants and restarts |
| Return a credit with the verdict | Not built. A plan that waits for another shard's outage would keep the credits of a healthy one |
| Refuse at once without a credit | Not built. Its first 100 ms do not tell an overload from a stall of 400 ms, which must refuse nothing |
| The share, with lower limits on requests | One run with 8 in place of 256 requests in 20 ms, and a share by the node's own backlog, did not collapse. But one slow node would refuse plans, and the sum still grows with the shards |
| **A window that returned credits clock** | chosen |

## In the simulator

`ShardLoad` sends 1,000 crossing plans a second for 6 s. A request for a vote costs 3.4 entries. Cells are verdicts, and answers of 503 or 504, of 6,000 plans. Version 5 has the rules of 0.4.0.

| regions × shards, senders | load and fault | version 5 | version 6 |
|---|---|---|---|
| 3 × 2, one | 1.1 | 5,873; 0 | 6,000; 0 |
| | 1.25 | 5,187; 0 | 5,132; 0 |
| | 2 | 3,278; 0 | 3,216; 0 |
| | 3 | 2,178; 0 | 2,073; 0 |
| | 8 | 811; 2,725 | 743; 0 |
| | 8, after a second without any cost | 1,758; 2,100 | 689; 214 |
| | 0.41, all nodes stall for 400 ms | 3,877; 0 | 6,000; 0 |
| | 0.71, the same | 3,439; 0 | 5,615; 0 |
| 3 × 12, all 33 | 2 | 3,263; 0 | 3,157; 0 |
| | 8 | 676; 4,284 | 593; 825 |
| | 0.7, one crash | 3,918; 1,213 | 5,688; 0 |
| | 1.5, one crash | 3,341; 1,488 | 3,710; 1 |
| 5 × 4, all 15 | 0.7, one crash | 4,927; 0 | 6,000; 0 |
| 3 × 4, all 9 | 0.6, and 2 on one node | 3,208; 0 | 6,000; 0 |
| 12 × 4, all 36 | 3 | 2,087; 0 | 1,967; 0 |

Each cell is one run during the development. Version 5's verdicts at load 8 include those that came after the load, up to 10 s late. So the share was as good in a steady overload, and the gain is in faults, which it turned into overloads.

### What failed

Each row was fixed before the next appeared.

| first version | how it showed | change |
|---|---|---|
| All waiting plans left as soon as credits returned | They formed one long step, whose credits returned together. At load 1.25 the bursts grew to 240 plans, and verdicts took 1.4 s | In congestion a window leaves over 80 ms |
| The window followed only the last 120 ms | The other regions' backlog is known one round trip late, and meanwhile the window doubled every 30 ms. At load 2, verdicts took 1.66 s | In congestion it is also at most the mean of 500 ms: 0.96 s |
| That slow growth applied for 5 s after any backlog | A burst of 3,000 plans into an idle shard took 1 s, and plans were refused 0.5 s after an overload | It applies for 400 ms after the majority's last backlog. Without load, a window grows fivefold in each round |
| Requests went to the shard until it reported a backlog | A crash at 70% load caused about 700 requests before the first report, and 470 to 830 refusals | Requests that no client awaits always go to the replica: 310 refusals |
| Late requests had the full budget unless the node had a backlog at that moment | After a stall, each node that had just caught up got hundreds at once | The small budget holds for 5 s |

**Wrong guess.** I expected to bound the backlog of any step. But tolerating one slow node needs a window of one round trip, because only then do its peers' answers arrive.
A shard that suddenly becomes n times slower therefore gets a backlog of about n times 200 ms.

## On processes

`lab/shard-overload/run.py --kill-at 40 300:10,1000:15,2500:10,4000:10,9000:20,3500:10` ran 3 regions of 12 shards on an idle 32-core AMD EPYC, with 5 s of warm-up. Each national node had one core, and the other plans were `local-rush` at 1,000 operations/s.
4983c1d4 alternated with the commit "Record the credits between shards and their bugs", which also has other speed changes. Rates are a second, and ranges are over intervals of 5 s. Percentiles, in ms, are of the plans with a verdict.

| | before, 1 | after, 1 | before, 2 | after, 2 | before, 3 | after, 3 |
|---|---|---|---|---|---|---|
| **9,000/s, one node dead:** national verdicts | 3,956 | 5,662 | 2,739 | 5,601 | 3,925 | 3,897 |
| their p99 | 7,798 to 24,248 | 382 to 1,028 | 14,417 to 28,573 | 374 to 696 | 12,976 to 20,447 | 598 to 950 |
| national plans with an unknown outcome, or skipped | 1,474 | 0 | 1,745 | 0 | 1,759 | 0 |
| p99 of the refusals: first 5 s; worst later | 1,998; 11,796 | 909; 32 | 11,468; 10,944 | 444; 55 | 3,670; 4,849 | 974; 125 |
| local plans with a verdict | 64% | 100% | 61% | 100% | 64% | 100% |
| their p99 | 5,079 to 15,794 | 87 to 105 | 4,145 to 19,660 | 120 to 160 | 4,685 to 14,548 | 178 to 354 |
| requests for votes | 88,000 | 290 | 71,000 | 1,100 | 107,000 | 1,300 |
| **5 to 10 s after the fall to 3,500/s:** national verdicts | 51% | 100% | 68% | 100% | 74% | 100% |
| p99: national; local | 19,005; 11,010 | 216; 75 | 15,138; 10,092 | 292; 79 | 11,665; 7,143 | 350; 123 |
| stolen cores at 9,000/s | 0.1 | 0 | 0.2 | 0 | 0 | 1.4 |
| `verify` | timed out | passed | passed | passed | passed | passed |

- **The collapse is gone.** No national node stopped serving, other than the killed one, and every refusal came within a second at the p99.
- **The local p99 of 150 ms held in 7 of 12 intervals.** Four of the others were in the run with stolen time, which had 164 to 186 ms before the overload.
- **That the shard decides 90% of what it can is not shown.** Its slower node used 0.92 to 0.94 of its core (0.87 to 0.89 with stolen time), but 0.88 to 0.90 at 4,000/s too, because smaller batches cost more.
  In the simulator, where the capacity is known, the tests require 80 to 95% without a crash.
- **A cold cluster refuses more.** In the first 10 s, with a median latency near a second, 110 to 510 local plans got 429, against 0 to 160 before.

**A first series was too cold and too heavy.** It began at 2,000/s after 30 s of warm-up, killed at 9,500/s, and rose to 16,000/s. Every shard was overloaded for the first 30 s in both builds, so a low real load warms a crowded machine better than the built-in warm-up.
In all, 3,236 to 17,130 plans had an unknown outcome with credits, against 76,509 and 88,467 (one run timed out). In the last 10 s every local plan had a verdict, at a p99 of 125 to 276 ms, against 53 to 81% at 7 to 13 s.
In two of those runs a national node's store thread, which has a low priority, stalled on its full core.

[With 12 regions of 16 shards on separate machines](full-shard-on-separate-machines.md), the lasting collapse is gone too, but the latency targets are missed.

## Cost

Three regions of two shards shared 5 cores of a busy machine, with the first compiler tier only. Each workload ran once on that commit and once on the one before the credits, and passed `verify`. Every plan got its verdict without a retry.

| workload | p50; p99 before | after | nodes' CPU seconds in 15 s, before; after |
|---|---|---|---|
| `rush`, 700/s | 66; 90 | 64; 84 | 53; 50 |
| `long-routes`, 500/s | 72; 106 | 67; 88 | 57; 51 |

The differences are noise, and ordinary load was not measured at a high rate. One shard issues no grants and takes no credits; a plan costs it a few more comparisons, which were not measured.
In the simulator, a burst of 3,000 plans from an idle sender takes about 260 ms instead of 200. The first plans of an overload wait up to 400 ms for their 429, which the share gave at once.
