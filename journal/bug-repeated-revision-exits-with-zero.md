# A repeated revision reported success for an inactive plan

Reports: third record 3
Status: fixed

An independent tester (a model), area clients, repeated `quarantine --revise` after the revision had been cancelled. It exited with 0.

**Cause.** The command read the revision's verdict, but not its replacement.

**Fix.** It names the replacement and exits with 3, as `submit` does.

**Test.** `DailyWorkClusterTest.emptiesQuarantineQueueWithOneReviewForEachEntry`, which failed before.

**Cost.** None.
