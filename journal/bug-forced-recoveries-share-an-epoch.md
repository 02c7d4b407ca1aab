# The losing disk of two forced recoveries of 0.3.0 is not refused

Reports: K2
Status: open

Found by reading, when [the forced recovery was removed](forced-recovery-removal.md). Two forced recoveries of 0.3.0 that did not see each other have one epoch. That release ordered them by their times, and ended the node with the earlier one's disk.
If such a disk is still present at the upgrade, against its first step, the node starts.

This was run with the real 0.3.0. With one such disk of three, its node exited with 1. With two, it did so once; in the other runs the group stayed in recovery, and no node served in 120 s.
The exits' messages were not kept, and no run read the plans.

**Why it stays.** 0.4.0 drops the record with that time at its first truncation of the log. After that, the losing disk has nothing to be compared with, so no fix exists for a cluster that has run it.
The comparison could return for a direct upgrade from 0.3.0. That was not built: it would be recovery code for one old release, for a disk whose node that release had already ended with an instruction to replace it.

`test_disk_of_the_losing_forced_recovery_of_0_3_0_is_refused` expects the bug as a race.
