# A hand-made archive change could give an amendment a second verdict

Reports: known 4
Status: partly fixed

A [review](protocol-review.md) had read it in the code. An amendment within what its target holds has no filing deadline. If a change kept the target and removed
the excluded amendment, a resend would be decided again. `skyway archive` keeps such plans, but the node checked only those that were excluded for an inactive target.

`RetentionGuard` now reads the excluded and quarantined plans above the first kept flight, and refuses a change that removes one that names a kept flight.
Before the fix, a running node accepted that change in `ArchiveTest.refusesEditThatRemovesExcludedAmendmentOfKeptPlan`. The check takes longer only if a plan with
reservations is kept, which was not measured.

The rest of the report stays open. A resend of an archived plan gets 410 and a read by id gets 404, because [nothing of it stays](retention.md#what-an-archived-plan-leaves-behind) in the
cluster. The owner of an archived flight gets no event for a withdrawal that was filed after the flight had ended. No fix was attempted for these.
