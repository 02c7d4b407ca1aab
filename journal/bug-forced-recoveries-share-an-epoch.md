# The losing disk of two forced recoveries of 0.3.0 is not refused

Reports: K2
Status: partly fixed

Found by reading, when [the forced recovery was removed](forced-recovery-removal.md). Two forced recoveries of 0.3.0 that did not see each other have one epoch. That release ordered them by their times, and ended the node with the earlier one's disk.
If such a disk is still present at the upgrade, against its first step, the node starts.

This was run with the real 0.3.0. With one such disk of three, its node exited with 1. With two, it did so once; in the other runs the group stayed in recovery, and no node served in 120 s.
The exits' messages were not kept, and no run read the plans.

**Fix.** A node whose log has the record of 0.3.0 copies its epoch and time to `forced-recovery.json`, and reports them in the layouts' summary. Its replica first starts once a majority has answered, and no answer has the same epoch with another time.
It exits beside a later recovery, as in 0.3.0, and beside an earlier one that has already passed. Two majorities intersect, so two disks that have passed continue one recovery.
A node without a record answers without a conflict. So if an empty disk completes both majorities while the two disks cannot reach each other, both pass.

| option | result |
|---|---|
| The time in every frame, as in 0.3.0 | 0.4.0 would misread it, and the comparison must precede any finalization |
| Compare the origin positions, which frames have | With one shard the loss bound is 0, so both recoveries can have one origin |
| **A check before the replica's first start** | 0.4.0 ignores the field. Other disks never wait |

**Tests.** `test_disks_of_two_forced_recoveries_of_0_3_0_do_not_mix` uses the real 0.3.0. Without the fix the disks exchanged frames, and the loser's exit demanded a salvage. `ForcedRecoveryGuardTest` has the rules.

**Why no fix exists for the rest.** 0.4.0 drops the record at its first truncation of the log. A group that has run it then has nothing to compare the losing disk with, but its digests. `ForcedRecoveryGuardTest` expects that.
