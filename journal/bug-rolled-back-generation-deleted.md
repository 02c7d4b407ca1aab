# A generation that 0.3.0 rolled back is deleted

Status: fixed

Release 0.3.0 forced a cluster back to generation 0, because the disks of generation 1 were lost. After the upgrade and another layout change, a node started with one of those disks.
It joined, and deleted the lost generation with the last copy of its acknowledged plans. Release 0.3.0 had kept it as `superseded-N`.

**Cause.** The [removal of the forced recovery](forced-recovery-removal.md) dropped the list of lost generations, so that one looked like a predecessor.

**Fix.** A data directory that holds a later generation than the first refuses layouts with a higher `rollback_count` than its own. The node exits, as with any disk that missed a forced recovery.

**Test.** `NodeDirectoryTest.refusesRollbackThatItsGenerationHasMissed` failed before.
