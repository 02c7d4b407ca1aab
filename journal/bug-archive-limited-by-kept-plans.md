# `archive` cannot pass about 55,000 lasting constraints

Reports: backup 6
Status: fixed

An independent tester (a model) of backups found that `archive` then fails at every run, because its change exceeds the request limit of 1 MiB.

The change names each kept position. The command now commits a file in several changes, each of which keeps at most 10,000 more plans and releases at
most as many. Later changes release the rest. A run that fails between two changes continues in the middle of the file.

Test: `ArchiveTest.keepsMorePlansThanOneChangeCanName`. Each further change reads the file and the kept plans once more.
