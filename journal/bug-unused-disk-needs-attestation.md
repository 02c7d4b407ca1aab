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

**The wait.** No rule on these disks alone is safe, but the running witnesses have evidence. A member's first vote needs answers from members that have voted, and each answer stores its incarnation.
From cluster version 6, a voter reports the members of which it knew no incarnation before the present one. An unused disk counts if every witness reports that, all members answer, one votes, and these members and the witnesses are a majority.

| way to a first vote | who knows that incarnation |
|---|---|
| voters, or disks | f + 1 members that had voted, of which one is among the witnesses |
| proxies | the m voters, none of which was suspended |
| as a founder | every witness, and it learned that before it voted, so it reports nothing |
| an attestation | every later voter, because the others were stopped |

A witness that recovers from an old or empty disk learns the incarnations before it votes, so it reports none of them as first. An earlier note here rejected a veto by witnesses, because one could be down at the first vote. That takes a founder or an attestation, which the last two rows cover.

**Tests.** `UnusedDiskTest`. Its random schedules lose an entry if the witnesses' reports are ignored, and with f + 1 instead of a majority.
`test_new_group_resumes_when_one_node_missed_the_change_and_another_lost_its_disk` was an expected failure.

**Cost.** Four bytes in a frame while a late member joins.

**Open.** The group still waits if the unused member restarts after a witness has heard it. `waitsIfWitnessHasAnsweredEarlierIncarnation` has the two histories that look the same.
It also waits if a witness restarts after it has heard that member, or is not voting when it first does. The mask is not stored, and a log record for it was not built.
