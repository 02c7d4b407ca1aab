# With a slow disk in every majority, a failure doubles the time to a verdict

Reports: K35
Status: open

An independent tester (a model) [slowed the log writes](quorum-floor.md#checks) of two of three nodes to 3 s, and killed one of them. Verdicts then took up to 11.6 s, which is four writes, and requests got 503 for about 1.4 s.
The manual had promised two writes, and now states four.

**Test.** `SlowDiskScheduleTest.takesOverThreeSyncsForVerdictAfterSlowNodeFails` expects it. With the same disks, verdicts take up to 6.1 s before the failure, and 12.0 s after it.

**What a fix needs.** By reading, a verdict waits for the failed stream's watermark. That takes two records in turn: a fence and a limit, or a promise and a seal. Each waits for the running sync, and then for its own.
Both are part of the safety argument, so a fix has to close a stream in one durable round, or start a sync while another runs. Neither was tried.
