# A connected majority waits for an operator

Reports: known 1, recovery 9, core 4
Status: open

Independent testers (models), areas core and recovery, found this.
A connected majority with intact disks can refuse everything: after overlapping failures or partitions, or after a full restart with a node missing or a link broken.

**Cause.** A restarted or suspended member cannot prove that its disk is not an old copy, so it needs more answers than a majority has. Silence alone suspends a member, and nobody relays an answer.

**Fix.** None has been tried yet.

**Test.** `lab/known-bugs/run.py majority-waits-for-attestation`, which expects the failure.
