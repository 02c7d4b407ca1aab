# A salvage ignored the hourly backups' directory

Reports: v4 maintenance 7
Status: fixed

An independent tester (a model) passed the directory of `deploy/skyway-backup` as `--backup`. The salvage exited with 0, and lacked all of its plans.

**Cause.** Subdirectories were skipped, and an empty list was accepted.

**Fix.** A salvage descends, and every command refuses a path without a file. That directory has about 700 files, some perhaps damaged. So the merge opens an incremental file only while it passes its positions,
and a damaged file is read up to the damage and reported, where it used to end the command.

**Tests.** `SalvageBackupTest`. The tester's script showed the bug on 0.4.0, and passes.

**Cost.** One more pass over each file.
