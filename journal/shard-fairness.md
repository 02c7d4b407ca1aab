# Who waits, and who is refused, at a full shard?

## Problem

[Credits](shard-credits.md) bounded a shard's work, but left three faults.

- All operators shared one queue, so a small one was refused as often as the one that caused the overload. Urgent plans shared another, and a flood of them stopped all flights.
- A node that was 1.5 s behind called itself unhealthy even if its whole group was. After a sudden slowdown every node did, so the shard counted as failed, and its plans got 503.
- The replica had its own definition of urgency, and its workers' inboxes had none.

## Design

**Fair queueing** (`CreditQueue`). The plans of one operator and `PlanPriority` are a flow. Flows get credits by self-clocked fair queueing, and an urgent flow has the weight 16.
While plans wait for the reserve, ordinary flows get their turns in it too.

**A guaranteed share.** Half of a sender's rate is divided among its flows by max-min fairness. A flow whose arrivals stay below its part is not refused for 4 s, which outlasts the onset of an overload.
The sender's rate is that of its returned credits, or an equal share of the shard's entries (`Grant.creditsPerSecond`), because a small operator can be its sender's only one.
Arrivals are counted only for 2 s after a plan has waited, so an uncongested shard does no work for any operator.

**A shared backlog is no failure.** From cluster version 6 on, a node may be behind by twice its majority's backlog, and 1.5 s more, before it is unhealthy. Only a peer's report counts as its backlog, so a node that is slow alone still answers 503, and its clients move.
With several shards the credits then refuse the excess. With one, the gate refuses ordinary plans with 429. The bound on stale reads is unchanged.

**Inboxes.** Behind 64 waiting requests, a new ordinary plan enters a queue of its own, which gets at least every fourth turn. No plan can overtake the entries below it, so an urgent verdict still waits for the shard's backlog.

## Options

| option | result |
|---|---|
| A small operator uses the reserve | Not built. A plan that is stamped into a backlog gets its verdict no sooner than one that waits, and a reserve for each of 1,000 senders is no bound |
| Refuse from the longest queue | Not built. While no credit returns, the large operator's queue is kept short, and the small one's becomes the longest |
| Credits for a single shard | Not built. Admission control already queues by operator there, and a second controller would refuse plans after stalls that the first one absorbs |
| A smaller window, so that no slowdown reaches 1.5 s | Impossible: the window must cover a round trip, and a slowdown multiplies it |
| A time budget of its own for the inbox's ordinary plans | A step took twice as many plans. At version 5, 6 of 20 cancellations of `decidesCancellationsOfShardThatItsOwnFlightsOverload` got 504 |

## In the simulator

`ShardLoad` sends 1,000 crossing plans a second. After one second without cost, they need the given multiple of the shard's threads, for 5 s. Cells are the answers of 503, and of 504, to 5,000 plans, in one run each during the development.

| regions × shards | load | before | after | slowest verdict after |
|---|---|---|---|---|
| 3 × 2 | 8 | 0; 0 | 0; 0 | 1.5 s |
| | 15 | 2,182; 0 | 0; 0 | 3.1 s |
| | 25 | 3,229; 0 | 0; 0 | 7.8 s |
| | 50 | 3,577; 214 | 0; 371 | over 10 s |
| 3 × 12 | 8 | 1,207; 0 | 0; 0 | 2.2 s |
| | 15 | 3,360; 22 | 0; 63 | over 10 s |
| 5 × 4 | 15 | 3,429; 0 | 0; 0 | 5.4 s |

Every 429 came within 0.91 s. The plans that were stamped before the slowdown cannot be recalled, so they get 504 if their backlog outlasts their wait.

With one shard and twice its capacity, the backlog also caused handoffs to equally slow peers. Those returned as second attempts, and 311 of 6,000 plans got 504 because the node took its own long step for its failure.
A handoff now allows for the majority's backlog, and a node never suspects itself.
