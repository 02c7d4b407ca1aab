# A salvage believes the backup of a drill that ran before the cluster's first start

Reports: v5 salvage 4
Status: partly fixed

An independent tester (a model) restored one backup twice. The drill ran first, admitted a flight and was backed up. Production then started, admitted a rival and lost a shard.
A salvage that got both clusters' backups took the drill's flight as admitted, and the resend of production's flight was excluded.

**Cause.** [The fix for a predecessor's backups](salvage-sources.md) tells two restores of one backup apart by the end of their lost ranges. `BackupInputs.isSameRestore` accepts any end between this cluster's restore and 60 s after its first start.
`OriginSource` declares only the positions up to the restore empty, so the drill's plans contradict nothing.

**Fix.** A file with a plan between this cluster's restore and its first start belongs to another restore, and is read only up to their common backup. Narrowing the range's tolerance was rejected: a wrong guess would drop this cluster's own backup.

**Test.** `test_salvage_ignores_a_drill_that_ran_before_the_first_start`. The tester's script showed the bug.

**Still open.** A drill's file without such a plan, as an incremental one from after production's start, is still believed. A backup's header could name the id of the cluster that wrote it.
