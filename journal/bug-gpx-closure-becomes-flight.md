# A GPX outline became a flight under `--polygons closure`

Reports: apps 7
Status: fixed

An independent tester (a model), area clients and importers, imported a recorded outline as a closure. The command exited with 0, and a flight inside was admitted.

**Cause.** `GpxReader` read outlines only for `--area`, and ignored `--polygons`.

**Fix.** It follows the rule of the other formats: a closed line is closed, and an open one is reported as `NOT CLOSED`.

**Test.** `CompleteClosureTest.closesTheOutlineOfAGpxTrackAndReportsAnOpenOne` failed before.

**Cost.** None.
