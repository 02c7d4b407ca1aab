# A connected majority waits for an operator

Reports: known 1, recovery 9, core 4
Status: open

Independent testers (models), areas core and recovery, found this.
A connected majority with intact disks can refuse everything: after overlapping failures or partitions, or after a full restart with a node missing or a link broken.

**Cause.** A restarted or suspended member cannot prove that its disk is not an old copy, so it needs more answers than a majority has. Silence alone suspends a member, and nobody relays an answer.

**Attempt.** Without the suspension after 30 s of silence, a region that was cut off completes a majority again. But a crash beside a machine that has long been silent then needs an operator, which it does not today:
`SuspensionTest.suspendsSilentMemberAfterThirtySecondsAndLetsItRecoverWithoutRestart` failed. That exchanges one outage for another, so it was not kept. It would pay once a node that restarts within one boot can prove that its
disk is not old, which was not built. [Recovery](recovery.md#what-cannot-be-done) shows that no rule covers both without such a proof.

**Test.** `lab/known-bugs/run.py majority-waits-for-attestation`, which expects the failure.
