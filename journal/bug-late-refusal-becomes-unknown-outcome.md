# In an overload, refusals reach clients as 504

Reports: v6 speed 2
Status: fixed

An independent tester (a model) sent plans to any node, as behind a load balancer. Beside 28,417 answers of 429, 2,117 were 504 after 1.3 s, and 1,052 after about 0.5 s, although all nodes ran.

**Cause.** A node repeats a call to another node every second, and may report a refusal only once every copy is refused. The callee dropped a repetition while the call was open, so no refusal closed that copy.
A call also ended as soon as its shard's nodes missed a few pings, which they answer only between steps. And a partition counted its own stall toward the 500 ms that it waits for a lost majority.

**Fix.** From cluster version 6 on, the callee refuses each copy that it has absorbed. The caller waits for the answer of the node that has the latest copy, and then up to 3 s for the others, unless their node has failed.
A plan's call lasts at least 900 ms while the node has a majority. A shard whose last report was healthy and congested counts as available for 3 s, in which it returns no credits. The wait for a majority starts at the first step without one.

**Tests.** `OverloadedShardTest.refusesPassedOnPlansWith429AfterLongWait`, `refusesPassedOnPlanOnceOverloadedNodeHasRefusedItsCopyToo` and `decidesPassedOnPlanAfterStallOfAllDecidingThreadsOfItsHome`, and `ProposalRetryTest.awaitsMajorityAfterOwnStall`.

**Result.** The tester's surge of 192,000 plans on four shared cores had no 504, beside 53,544 answers of 429, in one run. My first version waited only 50 ms for the other refusals, and had 6,629: a repetition can wait in the callee's backlog until the first copy is refused.
The second waited 3 s even for a crashed node, which delayed a plan in `LayoutScheduleTest`.
Thirteen plans still got 503 "no position in time". That was not traced. The wait for a refusing sequencer counts from a plan's arrival, so a wait for credits may have used it up.

**Cost.** If a congested shard fails as a whole, plans that touch it get 429 for 3 s before they get 503. A stall of all its nodes for over 900 ms, without earlier congestion, still looks like a failure.
