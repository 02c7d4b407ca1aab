# `restore` refuses a full backup together with the file of an interrupted `archive`

Reports: none
Status: open

Found by reading. If `archive` stops between writing its file and the end of its commit, a later full backup starts inside that file. `restore` with the archive directory and that backup
then says that "they belong to different chains". No plan is lost: the backup restores alone, and with the earlier files if no part of the last was committed.
Completing `archive` and taking another backup also avoids it.

**Cause.** `BackupChain` refuses every overlap.

**No fix was attempted.** It must cut the file at the backup's start and compare the digests there, and still refuse two backups that were named by mistake.

**Test.** `BackupChainTest.refusesFullBackupBesideUncommittedArchiveFile` expects the refusal.
