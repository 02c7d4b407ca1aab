# The upgrade drops the permits of zones that differ only in their id

Reports: v6 tools 8
Status: fixed

An independent tester (a model) synchronized two features with one name and outline under 0.4.0, and granted a permit for both. After the upgrade, the unchanged file lost both. Before the finalization, every run replaced them again.

**Cause.** Both closures fit both zones equally, so `ZoneMatcher` matched neither.

**Fix.** If all such closures have equal permits, each continues the zone that has its numbered reference. Unequal permits stay ambiguous, because the order of the file would decide who keeps which.

**Test.** `zonesOfTheEarlierReleaseThatDifferOnlyInTheirIdKeepEqualPermits` failed without the fix. The tester's script passes.
