# A delayed request of an earlier `close-area` or `declare` leaves a second freeze

Reports: third record 10
Status: fixed

An independent tester (a model) of recorded histories let a gateway deliver the first run's request after the repetition. The printed `cancel` line left the area closed.

**Cause.** The repetition cancelled only the freezes that were saved when it listed the area.

**Fix.** A run with an unknown outcome records its window beside the session file. The repetition resends each such freeze that its own covers, and cancels it, so the delayed request
finds it inactive. Reusing the first run's window would have ended the closure too early. A repetition with another session file has no such record.

**Test.** `ExitCodeClusterTest.delayedRequestOfEarlierRunLeavesNoSecondFreeze` failed before.

**Retest.** A further tester showed that the fix missed a relative future `--start`, whose earlier freeze has a slot of its own. An overlapping freeze that is not yet in force is now cancelled too.
`lab/known-bugs/run.py delayed-request-leaves-second-freeze` failed before.

**Killed runs.** A killed command recorded nothing. Both commands now record the window before the request, and remove it after a refusal, which costs one file write for each run.
`ExitCodeClusterTest.delayedRequestOfKilledRunLeavesNoSecondFreeze` failed before.

**Concurrent runs.** A tester (a model) of that change found two regressions. A run that ended deleted the record of a later one; it now removes only the windows up to its own.
And a run whose freeze a later one had cancelled said that the area was open; it still exits with 1, but names the active freezes, which costs a listing.
`ExitCodeClusterTest.closureKeepsRecordOfLaterRun` and `overtakenClosureNamesFreezeOfLaterRun` failed before. The file has no lock, so a run that starts during another's rewrite of it can still lose its record.

**Saved future freezes.** The same tester killed a `declare --start +2m` whose freeze was admitted, and the repetition neither cancelled nor named it. A recorded freeze that is not yet in force is now cancelled
whether or not it was saved, and `declare` names the flight's other declarations in its area. `repeatedDeclarationCancelsSavedFreezeThatIsNotYetInForce` and `declarationNamesEarlierOneThatStaysInForce` failed before.

**Replaced.** Another session file, or a race on the file, still left a second freeze. The file and the tests named above are gone: the server now
[merges repetitions](repeated-closures.md), and `RepeatedClosureClusterTest` has each case without a session file.
