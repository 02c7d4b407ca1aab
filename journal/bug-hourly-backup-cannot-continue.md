# The hourly backup failed until the week ended

Reports: v4 maintenance 12, public 6
Status: fixed

Two independent testers (models) restored an earlier backup, or flipped a bit in the newest. Every later run of `deploy/skyway-backup` failed.

**Cause.** The script always continued the week's last file.

**Fix.** If that fails for any reason, the same run writes a full backup into a new directory of that week. An exit code for each cause would miss the next one, and in an outage the second attempt only fails too.
The script now counts weeks instead of directories, so new chains shorten nothing. It also deletes the partial file of a killed run.

**Test.** `test_backup_script_starts_a_new_chain_and_still_keeps_four_weeks`. The testers' three scripts showed the bug on 0.4.0, and pass.

**Cost.** A transient failure can cause one more full backup.
