# A cut-off region holds `local` reads of excluded plans

Reports: K13
Status: partly fixed

A [recorded run](promise-check.md) saw ten `local` reads wait up to 5 s in a cut-off region, while occupancy and the other shard's plans were answered. The guess was an undecided plan that crosses shards. That run's record is gone.

| attempt to reproduce it | result |
|---|---|
| 0.4.0, 3 × 2 nodes, crossing plans and amendments, ten cuts in one or both directions, 320 `local` reads | none took 1 s |
| the simulator, 60 seeds with crossing plans in flight; reads by id, listings, states, and crossing occupancy reads and dry runs | none failed or took 0.5 s, so the guess looks wrong |
| 0.4.0, one node of the region falls behind before the cut; a plan is excluded by one whose home is in that node's shard | **503 for the plan and its explanation, until the links heal** |

**Cause.** To redact a core, the node reads each member from its home partition, and waited until that reached the excluded plan's position. The wait ends after 5 s, or at once if the partition has long lacked a majority.
That fits the recorded symptoms, but does not prove that it was their cause.

**Fix.** The partition that found the conflict stores the members. As for [replacements](bug-feed-redacts-own-amendment.md), any copy now counts before the home is awaited.

**Still 503.** If another region cast the excluding vote, no node of this region may have the core or the inactive target. The node then cannot tell whose plan it is, and `redacted` for the caller's own would be a wrong answer.
So only a copy of the core's owners in each vote could avoid it, which would enlarge every exclusion for an answer in an outage. `test_local_read_of_an_excluded_plan_does_not_need_the_shard_that_excluded_it` expects the 503.

**Test.** `test_local_read_of_an_excluded_plan_does_not_need_the_home_shard_of_its_core`.

**Cost.** One lookup in every partition for each member that its home lacks.
