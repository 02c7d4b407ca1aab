# With a slow disk in every majority, a failure doubles the time to a verdict

Reports: K35
Status: open

An independent tester (a model) [slowed the log writes](quorum-floor.md#checks) of two of three nodes to 3 s, and killed one of them. Verdicts then took up to 11.6 s, which is four writes, and requests got 503 for about 1.4 s.
The manual had promised two writes, and now states four.

The further writes were not traced, and no fix was tried. No test has this failure; `test_bare_majority_decides_every_plan_while_log_writes_are_slow` covers slow disks without one.
