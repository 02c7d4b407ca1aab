# How is each request's work charged to its operator, and what goes first?

## Problem

Admission charged a request by its bytes. All that followed was shared first come, first served: two worker threads, the read thread, the deciding threads and the waiting reads.
Urgency had three definitions, and only the fair queue honoured it. Testers showed this with [bookings by coordinates](bug-urgent-requests-wait-behind-bookings.md), [large caps](bug-large-caps-refuse-small-operator.md)
and [a full hub](bug-full-hub-exclusions-get-no-answer.md). `lab/promise-check/overload_sweep.py` found [the rest](bug-one-operator-fills-shared-queues.md).

## One priority

`PlanPriority` derives it from a plan's effects. Before parsing, `WriteSummary` collects the same effects from the body.

| priority | plans | effect |
|---|---|---|
| urgent | emergencies, closures, withdrawals, changes of the configuration, amendments in the air | goes first, and may use the reserves |
| without a route | cancellations, noise caps, capacity caps above 0 | may use the reserves |
| ordinary | all others | |

Two levels were not enough: cancellations are too frequent to go first, but must pass a full disk. An amendment is in the air if its route begins within 2 minutes, pauses for at most 30, and ends within 12 hours.
A rule relative to the target's end was rejected: the replica's gates lack the targets, and a dummy target can be long too. A shift or release counts as urgent until its flight is read, in a flow of its own,
so that a mass delay on the ground holds up no emergency.

An urgent request moves to a second *account* of its operator. Every queue and budget that was keyed by the account then separates the two without further code.

## Each queue

| queue | rule | rejected option |
|---|---|---|
| `WorkerPool` | Two threads are shared by measured time. An account that uses under 5% of a thread also has a reserved one | Priorities alone: a task of 300 ms is not preempted |
| `ReadScheduler` | Urgent accounts have their own thread. A read ends at its next step once its client has left | A priority within the account: other accounts' steps take up to 50 ms each |
| `FairQueue` | The debt of costly requests delays only the accounts that caused it. Urgent requests up to 200 a second pass their operator's debts | Moving only the cost above 100: at the lowest rate the remainder still blocked a small operator for a second, in the model |
| `LargePlanQueue` | Plans and small dry runs above ten usual costs share a window of 4,000 until their verdicts | See below |
| `WaitingReads` | At the limit a slow read fails, not the new one. Slow retries get a fifth of the thread | A quota for each operator: reads from other shards do not name one |
| `ScanQueue` | The read worker runs lookups at once, and one long scan a step | One scan a step for each partition left closures at 1.2 s; one for the worker gave 0.2 s |
| `PartitionReader` | New large reads alternate with those that have turned out long | New ones first would starve the long ones |

**A rate cannot bound a cost that is known late.** A body of 1 kB can name 470,000 cells, or meet a core of 2,000 plans. All requests of a queue start before the first is charged.
The first attempt charged each request its operator's recent mean cost in advance (28a3a583). It worked in the model. On a node, eight operators at a hub still kept urgent calls at 388 ms, against 419 without it,
because equal operators are never above their share. The window is a closed loop, and needs no estimate of the node's capacity.

**The urgent allowance first locked operators out.** Shifts of large flights passed their operator's debt as urgent, and each added to it. After 5 s of them, the sweep's operator got 429 from an idle node for over two minutes.
That debt is now at most 4 s (`AdmissionPolicyTest.servesOperatorSoonAfterCostlyPlansThatClaimedUrgency`). The results below precede this change.

## Results

The sweep ran on one secure node with a heap of 2,867 MiB and its index at 78%, on four cores that it shared with the load. Each case is a single run of 5 s, with 32 open requests from each of eight operators.
Its p99 is over 80 to 160 urgent calls, so it is about their maximum. Up to 1.5 cores were stolen, mostly under 0.3. "Before" already has the urgent accounts and the fair workers.

| load | urgent p99 before, ms | after |
|---|---|---|
| flights over H3 parents | 1,180 | 99; 110 |
| amendments of large flights | 2,102, with refusals | 111; 111 |
| exclusions at a hub | 419 | 144; 243 |
| closures of 470,596 cells | 582 | 138 |
| certificates; orders | 570; 649 | 214; 233 |
| caps of 470,596 cells | 2,653 | **709** |
| large flights over gRPC | | **369; 671** |
| gRPC listings that nobody reads | | **423; 804** |
| large dry runs over gRPC | | 50; **379** |
| the other 35 loads | | 23 to 212 |

In all 45 loads the node stayed healthy, and the small operator got every answer. Six loads also ran from one operator, at 47 to 151 ms. Three regions were not swept.
Nine of the heaviest loads finished at most two of their own requests in the 5 s, so the sweep says little about their throughput.

## Costs

- A node has at most about 4,000 of cost in flight in plans above ten usual costs: 44,000 a second at a round trip of 90 ms. Plans above the window, such as a cap over 15,000 cells without an end, go one at a time.
- Their wait, up to 8 s, does not count toward `wait_ms`.
- Each call but `POST /v1/plans` scans its body once more, if that may be urgent. A usual plan gets one more check of its lists. The rush was not measured.
- A node has three more threads, and 64 MiB more for the cells of urgent requests.

## What remains

- Four loads miss 300 ms. Unread gRPC listings fill the heap with garbage, and caused full collections of 140 and 310 ms; the live data stayed under 1.7 GB. The cause is not established for the caps and the large
  gRPC messages. Health checks were slow in some of the latter, and the event loops parse those messages.
- An urgent plan that depends on a long evaluation waits for it, which can be seconds under a very large cap.
- A hub's first burst starts before its cores have been seen. In the hub's script, another operator still got 429 for 2 of 500 plans.
- A body is charged before it is classified, so an operator's own large bodies can keep out its urgent ones above 40 kB.
