# A revocation or cancellation reaches only one activation of a zone

Reports: v6 tools 6, v6 late 2 and 5
Status: fixed

An independent tester (a model) granted a permit by a closure's id. A sync added a second activation, and copied the permit. `permit ID --revoke` then exited with 0, but the operator's flight in that activation was admitted.
The same happened with a part's reference after the publisher had only reordered the file. `cancel --reference` reopened only the first part.

**Cause.** The commands followed one chain of replacements, and a new part starts another. Parts were numbered in the order of the file.

**Fix.** `permit --revoke` also revokes in the zone's other parts. A grant stays with the named part. `cancel --reference` takes all unreplaced parts. Parts are numbered by their times.
The Java client's `changePermits` still changes only the closure that it names: its argument is any function, from which no revocation can be separated.

**Test.** `revocationByIdOrPartReachesEveryActivation`, `cancellationByReferenceReopensEveryActivation` and `reorderedActivationsChangeNothing` in `ZoneActivationClusterTest` failed without the fix. The tester's script passes in both cases.

**Retest.** A second tester read that a revocation during a sync missed the new part, which gets its permits last. The command now replaces such a part by an equal plan, so the sync's grant is excluded. That part then lacks the other operators' permits too. The test is `revocationDuringASyncReachesTheNewActivation`.

**Before `cluster finalize`,** a further activation is named `#2 NAME`, like another zone with that name. The command now also revokes in the closures that have the same unnumbered name and share an outline, as the sync groups them.
Giving a numbered part no permits was rejected, because the zone would lose them at each new activation.

**A race beside it,** found by reading that path. A sync confirmed a new part's permits only by renaming its siblings. Without a renaming, as always before the finalization, a revocation after the sync's read was undone in the new part.
The sync now adds the new part, then renews each sibling, and then grants. So a revocation either excludes a renewal, or lists the new part. It costs one plan for each unchanged sibling.

**Retest.** Another tester (v8 users 1 and 2) left a zone under two references: an ended part keeps its old one, and a defective run can drop a qualifier from one part. The command now ignores qualifiers too, and for an ended part either the whole name or a change to an overlapping outline (v8 users 8).
Zones with an equal outline and such a name all lose the permit. The test is `revocationReachesAnActivationWithAnotherReference`.

The tests are `revocationReachesNumberedActivationsAndNoNamesake`, `revocationDuringASyncReachesTheNewActivation` at each plan and both versions, and `ZoneSweepTest`.
