# A repeated command leaves a second freeze or a second amendment

Reports: record 12, known 24
Status: fixed

An independent tester (a model) of recorded histories repeated `declare` after exit code 4, and cancelled the freeze that it printed. The first
run's freeze stayed. `close-area` with a relative time did the same, and `amend --reference` shifted a flight twice.

A relative time, and a reference, resolve to something else at each run.

`declare` and `close-area` now cancel a freeze that the same options gave at an earlier time, once their own is admitted and covers what
is left of it (`RepeatedFreezes`). A relative `--start` in the future can give an earlier freeze with a slot of its own. That one stays, since cancelling
it would open closed airspace.

The saved plans cannot tell a repeated shift from a second one. So `amend` records a run that exits with 4 beside the session file, and for an hour
the same options complete that run. A release or route by reference that is already in force needs no record.

Tests: `amendmentByReferenceIsFiledOnceAfterUnknownOutcome` and the `repeated...` cases of `ExitCodeClusterTest`. `UserCommandsTest` expected
the first run's freeze among the other freezes, and now expects it to be cancelled.

Cost: one listing for each `declare`, and one cancellation for each repeated freeze.
