# After a restore, an inquiry lists a cancelled freeze as held

Reports: third ops 2
Status: fixed

An independent tester (a model), area operations, restored a backup that preceded two archive files, cancelled a freeze, and archived again.

**Cause.** A run committed and refreshed one existing file. The inquiry preferred the second file's copy of the freeze, and skipped the first file by the second's outdated cutoff.

**Fix.** From a file that the cluster has not committed, the inquiry takes only the plans above the cluster's archive, and it also checks the cluster's cutoff.
Ignoring such a file would hide the flights that the restore lost. `archive` now continues after an existing file until no old plan is left.

**Test.** `RepeatedArchiveTest.fileFromBeforeRestoreHidesNoLaterReplacement` failed before. `ArchiveTest.restoredClusterCommitsTheFilesOfItsPredecessor` now expects both files in one run.
