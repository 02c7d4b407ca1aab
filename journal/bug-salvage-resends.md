# Resends after a salvage booked twice, and changed verdicts

Status: fixed

A salvage keeps a crossing replacement although its target, in one shard alone, is lost. `lab/promise-check/salvage.py` resends every request, and found the first two rows and the last. The others were found by reading.

| symptom | cause | fix | test |
|---|---|---|---|
| A kept, admitted cancellation was saved again as `excluded`, and `verify` failed (seeds 7 and 11). | `Retention.isRowRetained` skipped the store if the target was recent, because a cancellation lies above its target. A resent target lies above it. | After a salvage, a bare cancellation is always looked up in the store. The cost of those index lookups is not measured. | `RetentionTest.findsCancellationWhoseLostTargetIsSavedAgain` |
| A kept plan got 404 when resent. | Its targets were checked before its own id. | After a salvage, an unknown target takes the path of an archived one. | `SalvageTest.refusesResendOfLostFlightWhoseAmendmentIsKept` |
| A resent flight was active beside its kept amendment. | The report named only such targets as were in doubt. | `LaterVersions` lists the missing targets and original ids of kept plans. The configuration holds them, and they get 400. | the same |
| Versions 1 and 3 of a flight were both active. | Only the lost version 2 named version 1. | The salvage withdraws a plan if a later one has its original id. | `SalvageShardTest.deactivatesEarlierVersionsOfKeptAmendment` |
| A truncated copy of a log counted toward `complete`. | Its end looked like a torn frame. | Segments are preallocated, so a short one is damaged. | `SalvageInputTest.reportsTruncatedLog` |
| An archived plan in a damaged zone got 503 when resent (seed 8). | The guard read no stubs. | It does. | `salvage.py` |

Refusing only the direct targets would not do: version 1 would be resent, and version 2, which releases it, refused. Letting the engine treat a resent target as replaced would change the serial rule.
`LaterVersions` reads the last 30 days above the cut once more, and the whole history if a target may be missing.
