# An `archive` that was run again lost a replacement

Reports: backup 7
Status: fixed

An independent tester (a model) of maintenance found it. The command was killed after it had written its file, an old flight was withdrawn, and the command ran again.
An inquiry then showed the flight as active. If the file's modification time was later than its write, a lifted freeze could be listed as held.

The second run committed the first run's file, whose records lacked later replacements, and took its cutoff from the file's time.

It now writes the same plans again from the cluster, verifies that file, and replaces the old one atomically. The file's time is no longer used.
`ArchiveTest.repeatedRunAddsReplacementsSinceItsFileWasWritten` failed before the fix.

A flight that was withdrawn during the run itself still lacked its `replaced_by`, as pausing the command showed. So the command now waits until no archived plan can be
replaced, 5 s after its change, compares the file with the cluster's [stubs](retention.md#stubs), and writes it again if they differ. The file `.pending` makes the next run complete that step.
Test: `RemovedPlanTest.withdrawalDuringRunReachesFileAndOwnersFeed`.

Reading the code showed two wrong counts of kept plans. A run without new plans counted releases that it did not commit, and a run released at most 10,000 plans for each change but
reported all. It now adds changes that only release. Test: `releasesMorePlansThanOneChangeCanName`.

Each run takes 5 s and one more listing. A rewritten file needs its space twice meanwhile.
