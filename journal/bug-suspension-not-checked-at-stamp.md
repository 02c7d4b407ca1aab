# A suspended operator files plans through a lagging node

Reports: history 8, guards 9
Status: fixed

Independent testers (models), areas guards and history, found this.
A suspended operator or a revoked token can get plans admitted through a node that lags or, with several shards, is cut off.

**Cause.** Only the receiving node checks, with its own configuration. Nothing checks where the plan is stamped.

**Fix.** A submission carries the version of the configuration that authorized it. In the home partition, which must have a majority and be current, `AccessCheck` answers 503
if a later version suspends the operator, revokes its tokens, or changes keys or issuers. It holds the proposal until the partition has reached the request's session, and while
such a change is being decided. A change that stays undecided for 2 s holds nothing up. A read checks its caller's access again before it answers.

A plan that is sent while the change is being made, without a session that covers it, can still get a position just above it: a partition that lags by 1.5 s proposes nothing.
Voiding such plans in the engine was not built, because verdicts would then depend on tokens.

**Test.** `ProposalRetryTest`, `ReplacementAccessTest` and `lab/known-bugs/run.py suspension-not-checked-at-stamp`.

**Cost** (unmeasured). A plan whose session is ahead of its partition waits for it, up to one round trip after a 202. A change of keys delays plans by a round trip and gives
those in flight 503. The request between nodes has 8 more bytes.

The promise check found a regression of this fix: a change of the token keys gave every operator's plans in flight 503. The node now authorizes such a request again, and
sends it once more (`FinalRefusalTest.authorizesPlanAgainAfterConcurrentChangeOfAccess`). A node that has not yet applied the change still answers 503.

## In 0.4.0

A node that was cut off for under 1.5 s could still save a plan that was sent after the suspension's answer. That answer now waits until the change is 2 s old, by which
time a node has either received it or stopped proposing. A round trip for each plan would have closed the gap too, but on the main path.
Test: `test_briefly_isolated_node_saves_no_plan_that_is_sent_after_a_suspension`. In it 0.3.0 proposed the plan and answered 504; that such a plan can then commit is reasoned.

## Slow disks

The manual promised enforcement from 2 s on, and the [quorum floor](quorum-floor.md) accepted up to 20 s for a lagging node. An independent tester found that no lag was needed:
with log writes of 3 s in one shard, the suspension stayed undecided for longer than `AccessCheck` held plans, and nodes of both shards admitted the operator's plans.

| option | assessment |
|---|---|
| always delay the answer by 22 s | Every suspension would exceed the default `wait_ms` |
| add the node's own allowance to the hold | A node with fast disks has none, and waits for the slow shard's vote just as long |
| hold each plan until the node's lag is below 1.5 s | It doubles every verdict's time under slow disks |
| **hold for 22 s, if the change names the operator** | Chosen. A node receives the change's entry before any sync, and only that operator waits. Its plans get 503 after 5 s |

A change of keys or issuers concerns every operator, so it still holds plans for only 2 s, and under slow disks it takes effect with its verdict at each node.
Test: `test_no_node_saves_a_plan_that_is_sent_2_s_after_a_suspension_that_slow_disks_delay` failed before for both shards.

A second tester delayed one shard's log writes by 1.2 s and by 6 s. From 2.2 s on, all 52 plans of the suspended operator got 403 or 503, in both shards, and another operator's took at most 0.3 s in the fast shard.
With one shard killed, the suspension got 504, and held back no plan.
