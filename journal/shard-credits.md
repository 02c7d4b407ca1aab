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
From then on the excess gets 429 at once. Urgent plans and amendments may hold twice the window, and urgent ones wait in front and get no 429. A shard's own plans take credits too, which replaces their limit at 400 ms of delay.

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

Each cell is one run. Version 5's verdicts at load 8 include those that came after the load, up to 10 s late. So the share was as good in a steady overload, and the gain is in faults, which it turned into overloads.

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
