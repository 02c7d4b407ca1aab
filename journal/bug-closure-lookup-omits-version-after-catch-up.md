# After a catch-up, a closure's lookup omits a decided version

Reports: a lead of the review of the fixes
Status: fixed

It was found by reading [the fix for a slow lookup](bug-closure-waits-for-undecided-plan.md), and the simulator then showed it. A replica returned from an outage of 3 s, and deferred a plan that crosses shards until it had the other shard's vote.
Its lookups omitted that plan at once, although other replicas had answered it. A repeated closure could thus file a second freeze, and a reopening could miss one.

**Cause.** The wait of 1 s for a deferred version was measured in positions, and a catch-up passes seconds of them at once.

**Fix.** The lookup omits only what lay below the replica's append position 1 s ago on its monotonic clock.

**Limit.** After that second the version is still omitted, because an area must be closable while another shard has no majority. The effect is a second freeze, which a later repetition merges.
A tester suspected that during a shard's return. In 12 simulated returns, a later plan in the same cells was never decided while the lookup omitted a lower one. Twice the earlier plan was retried *above* it, which a closure's lease prevents.

**Test.** `HealthyShardTest.lookupOfClosureAfterCatchUpHasVersionThatOtherReplicasHaveDecided`.
