# One backup with a fast clock forks the hourly chain

Reports: v6 tools 4
Status: fixed

An independent tester (a model) ran the hourly backup once with a clock that was three hours ahead. Every run succeeded, but `restore` refused the directory, because its files "belong to different chains".

**Cause.** The script continues the last file by name, and took the names from the clock. So each later run continued the fast run's file.

**Fix.** A new name is at least one second after the chain's last. That also orders a replacement chain after its predecessor.

**Test.** `test_backup_script_continues_one_chain_after_a_run_with_a_fast_clock` failed without the fix.
