# Short stalls kept a silent minority from becoming absent

Reports: v4 core 3
Status: fixed from cluster version 6

An independent tester (a model), area core, found this. One node of three was silent for 80 s, and a second stalled for 1 s in every 20 s. The third was killed and restarted, and then waited for `cluster attest`.

**Cause.** A resumption needed each missing member to be absent, and `Suspensions` restarts those 30 s whenever the majority lapses.

**Fix.** A resumption [no longer needs an absence](needless-attestations.md). Pausing the count instead would have kept the wait for every crash in the first 30 s. Until the finalization, the rule of 0.4.0 applies.

**Test.** `ResumptionTest.resumesAfterRepeatedStallsBesideSilentMember` fails with the earlier rule. The tester's script passes.
