# `restore` refuses a full backup together with the file of a later or interrupted `archive`

Reports: none
Status: fixed

Found by reading. A full backup starts at or inside an archive file if it predates the end of that file's commit. `restore` with the archive directory and that backup
said that "they belong to different chains". No plan was lost, because the backup restores alone.

**Cause.** `BackupChain` refused every overlap.

**Fix.** `restore` reads archive files only up to the start of a full backup that reaches their end, and compares the digests there. It still refuses every other overlap.
`inquiry` and `verify` are unchanged, because a later archive file can know a replacement that the backup lacks.

**Test.** `RepeatedArchiveTest.restoresFromBackupThatStartsAtOrInsideArchiveFile` failed before. `BackupChainTest.restoreRefusesOverlapThatNoFullBackupCovers` checks the refusals.

**Cost.** None. An archive file is recognized by the suffix that `archive` gives it.
