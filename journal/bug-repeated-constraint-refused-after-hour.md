# An amendment that repeats its target's constraint is refused after an hour

Reports: third record 6
Status: fixed

An independent tester (a model) of recorded histories shortened a flight with a cap over HTTP, and got 400.

**Cause.** `FilingDeadline` exempted only the reservations that a target holds.

**Fix.** A constraint's age counts from its first slot that no target holds (`HeldConstraints`). No rule changes. The active plans satisfy an active target's constraint in every
slot, so its copy fails in none of those, whether the engine has evicted them or not, and an inactive target excludes the plan first. That argument needs an equal limit,
since emergencies pass a cap of 0 but not of 1. For corridors it needs the same rule version, whose limit on linked corridors differs.

Such an amendment has no deadline, so an archive that removed an excluded one would let it be decided again. `RetentionGuard` now checks that for kept constraints too.

**Test.** `HeldConstraintsTest` and `RepeatedArchiveTest.refusesChangeThatRemovesExcludedAmendmentOfKeptConstraint` failed before.
`ConstraintScheduleTest.amendmentThatRepeatsCapInEvictedSlotsGetsSerialVerdict` compares the engine with the serial rule.

**Cost.** With any kept constraint, the check of an archive reads its excluded and quarantined plans.
