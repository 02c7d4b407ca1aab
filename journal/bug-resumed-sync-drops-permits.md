# A resumed sync leaves new activations without permits

Reports: v8 users 4
Status: fixed

An independent tester (a model) found it in [the fix of a revocation's race](bug-revocation-misses-part-of-zone.md). A sync added an activation to 100 zones, and read its source again after a lost race or a node's failure. The new activations stayed without permits.

**Cause.** A closure without a target counted as awaiting its permits only if it lay above its sibling. The sync now confirms the siblings after the addition, which looks like a grant for only them.

**Fix.** `PendingGrants` reads the siblings' versions back to the addition. The part gets what they permitted then and ever since. Confirming before the addition would bring the race back, and ignoring the positions would spread a grant for one part.

**Limit.** If a sibling has since had over 8 versions, one with several targets, or an archived one, or if the part is a `#2 NAME`, the part stays without exemptions.

**Tests.** `resumedSyncGivesTheNewActivationItsPermits` and `grantForOneActivationReachesNoOther` in `ZoneActivationClusterTest`.
