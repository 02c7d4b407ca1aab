# A cancellation missed a closure's extension

Reports: v4 flights 12
Status: fixed

Found by an independent tester (a model). An hour after the last period of a scheduled closure's first window, `skyway cancel` of its first id exited with 3.

Cause: the versions were read by area and time. Fix: they are [read by their labels](closure-leases.md#versions), and an id follows `replaced_by`, also to a version with other cells.

Tests: `firstIdNamesExtensionOfScheduledClosure` and `firstIdNamesVersionWithOtherCells` in `RepeatedClosureClusterTest`. The tester's script showed the fault on 0.4.0, and passes. No cost.
