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
