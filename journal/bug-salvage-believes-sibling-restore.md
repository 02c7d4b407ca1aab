# A salvage believes the backup of a drill that ran before the cluster's first start

Reports: v5 salvage 4
Status: partly fixed

An independent tester (a model) restored one backup twice. The drill ran first, admitted a flight and was backed up. Production then started, admitted a rival and lost a shard.
A salvage that got both clusters' backups took the drill's flight as admitted, and the resend of production's flight was excluded.

**Cause.** [The fix for a predecessor's backups](salvage-sources.md) tells two restores of one backup apart by the end of their lost ranges. `BackupInputs.isSameRestore` accepts any end between this cluster's restore and 60 s after its first start.
`OriginSource` declares only the positions up to the restore empty, so the drill's plans contradict nothing.

**Fix.** A file with a plan between this cluster's restore and its first start belongs to another restore, and is read only up to their common backup. Narrowing the range's tolerance was rejected: a wrong guess would drop this cluster's own backup.

**Test.** `test_salvage_ignores_a_drill_that_ran_before_the_first_start`. The tester's script showed the bug.

**A second fix.** A drill's file without such a plan, as an incremental one from after production's start, was still believed. So was any backup of a second `reshard` of one stopped cluster, which has no lost range at all.
`/v1/cluster` and each backup's header now name the cluster's id and origin. Another cluster's file counts at most up to the later of the two origins, and a restore that its cluster made is not this cluster's. 0.4.0 ignores those bytes, so they need no cluster version.
`test_salvage_ignores_a_later_backup_of_a_drill_that_started_first` failed without it, for both commands.

**A third fix.** The backup of the drill's own successor was still believed, because a file names only its last cluster. An id in each lost range of `cluster.json` would be refused by 0.4.0, and a `reshard` has no range.
Instead, half of a successor's id is now a hash of its predecessor's id and of the random half. Another cluster's file counts above this cluster's origin only if that id shows a direct successor.
The same test failed without it, for both commands. The cost is that the file of a more distant successor, or of one that 0.4.0 built, adds no plan above the origin; the report says so.

**Why no fix exists for the rest.** The first fix alone judges a file that names no cluster, because a node or command of 0.4.0 wrote it. Such a file of a drill equals, byte for byte, a backup of this cluster
from nodes that knew an earlier start position. Refusing it would drop all of this cluster's backups whenever one surviving disk has a start position that it never passed on. The same test expects the bug for files of 0.4.0.
