# A disk that missed a layout change counts only after an attestation

Reports: known 2, layout retest 1
Status: partly fixed

A node misses a layout change, and another loses its disk. The fix in bug-layout-change-stops-in-handover.md let that group resume by itself, because it counted the unused disk as a witness.

An independent tester (a model), area layout, showed that this lost an acknowledged plan where the group had waited before. Of three nodes, one was erased, one ran on a copy from before the change, and one had missed the plan.
`disk-history` proves that a directory never voted in the successor, but not that its node never did.

**Fix of the loss.** `RecoveryQuorum` counts an unused disk as a witness only while it is attested. `cluster attest` names that node in its statement that no disk is an old copy.

**Tests.** `HandoverScheduleTest.copyFromBeforeChangeIsNoWitness` and the tester's `layout/copy_from_before_change_is_no_witness.py` fail without the fix.
Five other schedules, and the random seeds after their repair, now have `UnusedDiskOperator`. It acts only if all members run, at most f are witnesses, and one is truly unused. It erases old copies before it attests.
`recovery-model-layouts.patch` still has the earlier rule, and counts a copy of an unused disk as an old one. The present rule only restricts it.

**Open.** The group waits for the operator: `layout/new_group_waits_after_one_erased_disk.py` shows it, and passes with `--attest`. No automatic rule on these disks is safe.
If the remaining witness was down when the node first voted, the two cases leave the same disks. A veto by witnesses that saw the vote would therefore only make the loss rarer, and was not built.

`test_new_group_resumes_when_one_node_missed_the_change_and_another_lost_its_disk` expects the wait, and its end after an attestation.
