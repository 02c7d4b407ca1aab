# A burst of amendments of large plans stalls a partition thread

Reports: review R3
Status: fixed

An independent tester (a model) found it, in the design review. 1,500 amendments that each named 256 flights of 10,000 cells blocked a partition thread
for 120 s, and the node exited.

Each check visited the 2.56 million triples of its targets, and a step took 2,048 requests whatever they cost.

A step now takes messages, and then requests, for 20 ms each. A check of more than 4 targets or 32 KiB of them is a long task of `TaskQueue`: those get a
quarter of the thread, operators take turns, and one that has waited for 4 s gets 429 before anything is proposed. This charges the measured time, so
`RequestCost`, which cannot know the targets' size, is unchanged. `ByteBudget` gives 429 while other requests of the operator hold 16 MiB of targets on that
thread, or all hold 64 MiB. Zones are merged one target at a time, and only the amendment's own cells of a target are visited.

Tests: `CoordinatorTest.refusesLargeTargetsOfOperatorWhoseWaitingPlansHoldTooMany`, which failed before the fix, and `TaskQueueTest`. The time limits of
`WorkerLoop` have no test of their own. In the tester's script, 13 amendments got a verdict and 1,487 got 429 within 12 s.

Cost: one clock read for each message of a worker (unmeasured).
