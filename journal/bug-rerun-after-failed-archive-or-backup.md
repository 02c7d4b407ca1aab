# A failed rerun of `archive` loses a replacement, and a rerun of `backup` leaves a partial file

Reports: third ops leads
Status: fixed

An independent tester (a model), area operations, listed both as leads.

**Cause.** A rerun deleted `.pending` although the earlier run's change could still commit. If the rerun then failed, no later run refreshed the file, and an inquiry
showed a withdrawn flight as active. Only `archive` deleted the `.partial` files of killed runs.

**Fix.** The marker stays until the cluster has committed the whole file. Writing a backup first deletes the partial files of the same name.

**Test.** `RepeatedArchiveTest.changeThatCommitsAfterFailedRerunLosesNoReplacement` and `BackupFileTest.deletesOnlyPartialFilesOfSameOutput` failed before.

**Cost.** Of two concurrent backups to one file, the earlier fails.
