# One overloaded shard slows all shards

Reports: K24, K25
Status: partly fixed

Since cluster version 6, [credits](shard-credits.md) replace the share that this file describes. [The last section](#the-collapse-on-one-machine) has that fix and what remains.

On 204 machines at 150,000/s, the national corridor network's shard fell behind on all twelve nodes within 16 s. Then every node deferred about 1,400 attempts a second, and the next load, with kills, decided 77%.

**Cause,** from the simulator; it was not confirmed by a profile of those machines. Admission limits a node's own clients, but not other shards' parts, and that shard had almost no clients.
Parts stop only once its nodes are 1.5 s behind. Long before, the other shards find its votes late, and request each one every 150 ms. A request costs more than the entry, and overtakes the backlog, so the overload feeds itself.
The others meanwhile defer the undecided attempts and copy verdicts.

**Test.** `OverloadedShardTest` sends 1,000 crossing plans a second for 6 s. The other shard's nodes need a given multiple of their threads for them. It also checks stalls, one slow node, and the other shard's own plans.

## First attempts: a switch

Each batch between nodes carried the sender's queueing delay and its group's. A node refused a new flight across that shard with 429, and waited eight times that delay longer before it requested a vote.
Each cell is verdicts, their longest wait in seconds, and the answers 503 or 504, of 6,000 plans.

| refusal above 80 ms of | load 1.1 | 1.25 | 1.5 | 2 |
|---|---|---|---|---|
| none, as before | 5,472; 8.9; 528 | 1,931; 10; 4,069 | 1,134; 9.4; 4,866 | 653; 9.6; 5,347 |
| the group's delay, if the node's has persisted | 4,445; 1.6; 0 | 1,827; 4.3; 3,938 | 1,397; 6.9; 4,127 | 1,002; 9.8; 4,605 |
| the node's delay, if the group has 20 ms | 3,992; 1.7; 0 | 2,208; 1.4; 0 | 2,614; 6.4; 1,760 | 584; 5.6; 4,243 |
| the node's delay alone | 3,466; 1.2; 0 | 2,225; 1.3; 0 | 1,558; 0.5; 0 | 1,073; 3.1; 0 |

The third row is the commit "Refuse plans across an overloaded shard, and request its votes later", which the next one removes. It also refuses plans in every stall of a majority, and had no run on processes.
The last row holds, but one slow node would refuse what its [handoff](load-spreading.md) decides today. Where they hold, they leave a fifth to two thirds of the capacity unused.

**Wrong guess.** I expected the group's delay to be signal enough. It needs a round trip and the workers' queues, and the requests for votes start at a lag of about 35 ms.

## The fix

No message type is new. `LoadReport` has the sender's queueing delay and a share, and `DelayReport` has an estimate.

1. **A vote is requested only once its node has reported reaching the entry.** Its report's arrival time minus its queueing delay is a clock that stops when the node falls behind or goes silent.
   The same rule covers repeats to another region and deferred attempts. No request goes out for a position that is still ahead of the watermarks, or to a handoff target with a similar backlog.
2. **The shard publishes the share of crossing plans that others may send** (`PartThrottle`): e^((100 ms − backlog) / 250 ms), from the slowest node of the fastest majority.
   `PartCredits` refuses the rest with 429 before stamping. Closures, cancellations and emergencies are exempt, an amendment costs a sixteenth, and each partition may always send 4 plans a second.
   Limiting starts at a new peak after 1 s above 100 ms, or after 0.2 s if the backlog is 500 ms. The backlog of a stall falls.
3. **The signal is the wait of an entry that arrives now** (`BacklogEstimator`): the measured delay, times the entries that arrived during it, divided by those processed during it.

A node also copies no verdicts from its peers for a lag under 3 s while another shard is limiting, because the peers lack the same votes.

Cells are as above. All other plans got 429 at once. The simulator charges a request 3.4 times an entry, which is right only for one that reads the store.

| | load 1.1 | 1.25 | 1.5 | 2 | 3 |
|---|---|---|---|---|---|
| **all three** | 5,875; 0.2; 0 | 5,184; 0.4; 0 | 4,340; 0.7; 0 | 3,278; 0.7; 0 | 2,173; 0.9; 0 |
| without the rule for late requests | 5,294; 8.9; 526 | 1,930; 10; 4,070 | 1,132; 9.4; 4,868 | 653; 9.6; 5,347 | 352; 9.6; 5,648 |
| without the share | 6,000; 0.3; 0 | 6,000; 1.1; 0 | 5,105; 2.7; 895 | 3,193; 2.9; 2,807 | 2,253; 4.3; 3,747 |
| with the measured delay as the signal | 5,870; 0.2; 0 | 5,187; 0.4; 0 | 4,309; 0.8; 0 | 3,127; 1.2; 0 | 2,294; 1.8; 472 |

So the requests caused the collapse, and the share bounds the wait. Twelve regions decide 3,152, 2,051 and 1,497 plans at loads 2, 3 and 4, within 0.8, 1.1 and 1.6 s, and answer no 503.

| option | why not |
|---|---|
| A rate for each neighbour | Not built. The shard would have to track the demand of 16 to 84 shards in twelve regions. A share needs no state, and divides by demand |
| An integral term, as in `NodeRateController` | Not built. Admission control holds a longer delay on slower machines, so a fixed target would starve the parts |
| A window of undecided plans at the sender | Not built. A sender has about five in flight, and cannot tell a stall from an overload |

### On processes

Three regions of three shards shared four cores of a busy machine, without TLS and with the first compiler tier only. One shard held only the national network, and half of 3,000 operations/s used it.
From second 23 of 54 its deciding threads had low priority beside a busy loop. Runs alternated with 603c0b44, and under 0.1 s was stolen in each. Figures are for the last 30 s of load; an unanswered plan is infinitely slow.

| build | answered | unknown or pending | retries | p50 of all plans | generator's lateness at p50 | requests for votes |
|---|---|---|---|---|---|---|
| before | 60%, 49%, 55% | 13%, 10%, 21% | 373,000 to 406,000 | 15 s, infinite, 11 s | 7.9, 9.8, 5.5 s | 1.0 to 1.6 million |
| after | 72%, 70%, 58% | 0, 0, 1.7% | 0, 0, 102,000 | 0.37, 0.27, 6.7 s | 0.02, 0.01, 3.2 s | 62,000 to 220,000 |

The first run after the fix was verified. The others were not. In the third, the onset caused retries that filled the other three cores, and the backlog was still falling at the end.
Two earlier runs with a longer client timeout answered 67% each, at a p50 of 40 s before and 0.57 s after.

| other case | 429 or 503 to the client, before | after |
|---|---|---|
| one slow node; one pair | 0 | 0 |
| three stops of 400 ms of two or all three nodes, at 1,500/s; three pairs | 0, 0, 0 | 0, 0, 0, with 15 to 30% of the requests for votes |
| the same at 3,000/s, where the generator was 0.5 s late at p99; one pair | 294 | 2,365, of which 704 were for the share |

### Wrong guesses

- **I controlled by the measured delay.** It is as old as it is long, so at load 2 the share swung between 16 and 100%.
- **I exempted deferred attempts from the rule for requests.** One pass of 64 requests then took a step of 0.7 s at load 4, and the shard never recovered.
- **I expected a stall's backlog only to fall.** After a whole group stalls, parts are stamped again and up to 0.7 s ahead, and requests arrive for the votes of the failover. The delay then rises for about a second.
  A start after 200 ms refused plans after a stall of 150 ms.

## What remains

- **A sudden step to eight times the capacity** passes 1.5 s of backlog before the share arrives, and gets 503. `becomesUnavailableAfterSuddenEightfoldOverload` expects that. Four times is marginal.
- In the simulator, a stall of 400 ms of the whole group at 41% or 71% load causes 150 or 715 refusals of 3,500. Before, the first had none but waits of 8.9 s, and the second 1,200 answers of 504.
- The share is the same for all operators, so one operator's crossing plans can cause another's refusal.
- While a shard is limiting, reads and dependent plans in other shards wait for its backlog, and the other shards still defer some attempts.

## Independent test

A tester (a model) ran `audit` with three secure regions of two shards, and 50 s of long routes at 2,000/s, on 11 cores of a busy machine. From second 10 to 30, the three nodes of shard 1 shared one core.
Each case ran once, and passed every check. The last three were also overloaded in their first 8 s, after a warm-up of only 10 s.

| competing for that core | plans with a verdict, of 100,000 | result |
|---|---|---|
| nothing | 100,000 | no refusal; the slowest plan took 1.3 s |
| one busy loop | 99,555 | 450 verdicts a second, with 58,054 answers of 429 and 109,464 of 503 or 504; normal 9 s after the end |
| five busy loops | 99,709 | 430 a second; normal 10 s after the end |
| one busy loop, and then 2% loss, a killed region and a one-way partition | 95,291 | p99 71 ms in the last second |

The limit refused only 3,476 to 9,345 attempts. So a sudden loss of CPU time still makes a shard unavailable, like the step above. No run hit a moderate overload, and none measured the nodes' share of the core.

## On 384 machines

[The large run](separate-machines.md#the-large-run) had this fix, and still collapsed. One node of the national network's shard was killed at about 11,000 entries a second, and the other eleven stopped serving within 3.5 s.
The limit refused almost nothing. From the logs and counters, without a profile, that shard failed in its protocol threads or links, and not in its deciding queues: up to five of its streams were under surrogates.
The limit needs six of twelve nodes to report a backlog, so it has no signal while at most five are late or silent, or without a majority. Requests for votes also continue to a node that reports no queue.
No test reproduces this case.

## The collapse on one machine

An independent tester (a model) repeated it on 0.4.0 with 3 regions of 12 shards, and one core for each node of the national network's shard. After one kill, 46% of that shard's plans and 80% of the others' got verdicts.
At 70% of the load it had not ended after 25 s. `lab/shard-overload/run.py` is that script in one command.

**Cause.** A failed or lagging node made every shard of its region request every vote from the same neighbour. The requests overtook that node's backlog and read its store, so it lagged too.
The share counted the dead node as one without delay, and the limits on requests applied to each sender.

**Fix, numbers and cost:** [credits between shards](shard-credits.md).

**Tests.** `OverloadedShardTest`, whose expected failure is now `refusesOnlyWith429AfterSuddenEightfoldOverload`, and `VoteFailoverTest`. That class got another workload with the credits,
so `OverloadOnsetTest` keeps the original one. Only its limit for a 429 has changed, from 10 ms to the target of 1 s.

**Open.**

- A slowdown multiplies the backlog of the plans that are already stamped. [It no longer causes 503](shard-fairness.md), but from 15 to 50 times the capacity on, those plans outlast a wait of 10 s and get 504.
  `leavesOutcomesUnknownAfterSuddenFiftyfoldLossOfCpuTime` expects that.
- A node that catches up pushes its old votes, and the other shard's node answers each from its store without a credit. That can slow only the one node of its region.
