# The backup script deletes a directory that only starts like a week

Reports: a lead of v5 salvage
Status: fixed

An independent tester (a model) read this in the script's new version, before its release. To find the chains that start in the middle of a week, it matched every name that begins with an old week, and so would delete `2026-W40-keep`.

**Fix.** One function lists the script's own directories, by their exact form, for every step.

**Test.** `test_backup_script_starts_a_new_chain_and_still_keeps_four_weeks` now has such a directory.
