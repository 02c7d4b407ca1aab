# Parts for a remote shard that is ahead are always late

Reports: the simulator's [lasting faults](lasting-faults.md), with a majority's clock error in every run
Status: fixed

With one node of each shard down, and one shard's position clock 100 ms ahead, a node saved no crossing plan. Each got 504.

**Cause.** Its parts went to a region in which its own shard's node was down, so it had no round-trip time for that region and allowed for none.
Each new stamp lay just above the rejected bound, which the stream had passed when the part arrived. The lead for late parts did not grow, because the rejection counted as a redirect.

**Fix.** From the second such rejection, the next stamp is above the bound by a multiple of the rejection's round trip, at most 1 s. That rule already applied to [a skew of over 2 s](bug-crossing-plans-fail-with-clock-skew.md).

**Test.** `RestampScheduleTest`, whose three cases failed before. It was not tried on real nodes.

**Cost.** A plan that is rejected twice can wait up to 1 s longer for its verdict. No format or message changes.

**What remains.** A node whose region's other shards are silent keeps its last correction toward them, of up to 100 ms. That caused the skew in the simulator's run, and now only adds latency.
