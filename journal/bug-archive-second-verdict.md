# A hand-made archive change could give an amendment a second verdict

Reports: known 4
Status: fixed

A [review](protocol-review.md) had read it in the code. An amendment within what its target holds has no filing deadline. If a change kept the target and removed
the excluded amendment, a resend would be decided again. `skyway archive` keeps such plans, but the node checked only those that were excluded for an inactive target.

`RetentionGuard` now reads the excluded and quarantined plans above the first kept flight, and refuses a change that removes one that names a kept flight.
Before the fix, a running node accepted that change in `ArchiveTest.refusesEditThatRemovesExcludedAmendmentOfKeptPlan`. The check takes longer only if a plan with
reservations is kept, which was not measured.

## An archived plan had no verdict

A resend got 410, a read by id 404, and the owner no event for a withdrawal, because nothing of the plan stayed in the cluster. An owner's own archived flight was also redacted in a core.

Each store now writes a [stub](retention.md#stubs) of a plan before it removes it. A resend gets the verdict from that, with the same position, conflict and `replaced_by`.
A read by id needs the content, so it gets 410, and 404 again means that the plan was never saved. `ArchiveTest`, `RemovedPlanTest` and `RetentionScheduleTest` check that after
erased disks, a layout change, a restore and a reshard. The script that showed the 410 now gets the verdict.

An independent tester (a model) of this fix found that such a resend showed a rival emergency's id in `replaced_by` and omitted `current`. It now takes the path of every other answer, and
the chain of amendments reads stubs (`RemovedPlanTest.resendNamesCurrentAmendmentAndHidesOtherOperatorEmergency`). A node also took a missing `stubs` directory for an empty one.
The file `stubs-used` now makes that damage (`StorePruningTest.missingStubsAreCorruption`); an older copy of that directory alone is still not noticed.

Costs: 67 bytes of disk for each of a million generated flights, for good, and 74 in each full backup and catch-up. An archive frees its space after one more scan,
and a full backup waits until 5 s after an archive's change. None of that was measured under load.

Two limits remain. The plans that 0.2.0 removed are only in its archive files, so they get stubs only from a restore with those files (`MaintainedFixtureTest`).
And, by reading the code: if one plan withdrew archived flights of several operators, and a layout change or restore then gives them different partitions, a feed that is replayed across that withdrawal can lack it.

No node can mend the first limit. Of the plans that 0.2.0 removed, it has only counts and a digest, which is a sum of hashes. Those tell neither whether an id was among them, nor its status or position.
So an answer needs the archive files, which only the administrator has, and the restore is the command that reads them. Importing them into a running cluster would save that downtime, but not the manual step; we have not built it.

## In 0.4.0

The restore is now a required upgrade step, which `test_upgrades.py` follows. Until then a resend gets 410 and no second verdict, and a 404 says that the plan may be in such an archive.
We did not turn that 404 into 410: every poll for a plan that was never saved would get it. The replayed feed across a changed layout was [reproduced and fixed](bug-replayed-feed-omits-archived-withdrawal.md) in 0.5.0.
