# A repeated `cancel --reference` of a zone with several parts reports a failure

Reports: v6 late 7
Status: open

An independent tester (a model) found it in [the fix for a zone's parts](bug-revocation-misses-part-of-zone.md). The first run cancels all parts. A second exits with 1 or 3 instead of 0, and saves nothing wrong.

**Cause.** `PlanSelector.readPlansOrParts` finds only unreplaced parts, and then falls back to the bare reference. It would have to list the replaced ones too; that was not built.

**Test.** `ZoneActivationClusterTest.repeatedCancellationOfSeveralActivationsStillFails` expects the bug.
