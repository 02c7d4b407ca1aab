# A repeated `cancel --reference` of a zone with several parts reports a failure

Reports: v6 late 7
Status: fixed

An independent tester (a model) found it in [the fix for a zone's parts](bug-revocation-misses-part-of-zone.md). The first run cancels all parts. A second exits with 1 or 3 instead of 0, and saves nothing wrong.

**Cause.** `PlanSelector.readPlansOrParts` found only unreplaced parts, and then fell back to the bare reference.

**Fix.** Without an unreplaced part, the reference names the parts that were replaced last. The command then builds the same cancellation, and gets its verdict.

**Retest.** After a renaming, the old reference then cancelled one activation (v8 users 3). It now fails if those parts have a current version: `cancellationByAnEarlierReferenceReopensNoActivation`.

**Test.** `ZoneActivationClusterTest.repeatedCancellationOfSeveralActivationsSavesNothing`, and `ZoneSweepTest`.
