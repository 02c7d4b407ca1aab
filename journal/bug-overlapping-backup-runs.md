# Two runs of `skyway-backup` at once forked the chain

Reports: v5 operations 6
Status: fixed

Found by an independent tester (a model) of the operator's tools. A manual run beside the timer's used the same `--since`. Both succeeded, and `restore` then refused the directory.
Since the script deletes partial files, the second run could also have deleted the first one's output.

Fix: the script waits for a `flock` on the backup directory, before it reads the time or lists a file.

Test: `test_backup_script_waits_for_a_run_that_has_the_directory`. The tester's script shows the bug on release 0.4.0, and passes now.
