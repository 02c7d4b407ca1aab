# A forwarded crossing plan keeps sending a part to a failed node

Reports: the simulator's [lasting faults](lasting-faults.md), seed 91001776 at d3ff806b
Status: fixed

One node answered each crossing plan with 504, for as long as a minority's faults lasted. The other regions decided such plans.

**Cause.** The plan's home node was healthy, but did not lead its stream, because its position clock was behind. It forwarded each proposal to another region,
and `Proposal.forwardTo` moved all parts to that region, where another shard's node was down. Each attempt was void. Every other retry is meant to stay on the home node, but its sequencer refused those.

**Fix.** If the home node cannot append such a retry, it forwards only its own shard's part. The other parts keep the nodes that its `ShardDirectory` chose. The wire format is the same.

**Test.** `ForwardingScheduleTest` failed before, and the seed passes. It was not tried on real nodes.

**Cost.** The first attempt is still void, which delays the verdict by one retry. The plan still waits if the stamping node reaches neither node of the other shard.
