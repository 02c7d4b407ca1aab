# Orders and explanations exhaust the heap, or stop all feeds

Reports: guards 4, rules 17, guards 6
Status: fixed

Independent testers (models) found them, in the areas guards and rules. One read of a plan's order ended the node with an `OutOfMemoryError`, far below the
limit on related plans. 1,000 explanations of a plan with 10,000 overlapping reservations stopped all feeds, the metrics and large plans, even after their
client had left and its operator was suspended.

The order kept a `Footprint` of every related plan, up to a megabyte for a plan of 100 bytes. `Footprint` visited overlapping slots again. All of it ran on the
two workers that feeds and large requests need, in order of arrival.

`PlanSlicer` restricts the related plans to the plan's own cells, corridors and window, and halves that airspace until a slice has at most 200,000 entries.
Orders and certificates add up the slices, so no limit is new. `Footprint` visits each triple once. `AnalysisRunner` runs one analysis of an operator at a time,
on two threads of its own, and ends it between slices once the client has left or lost its access. `RelatedPlans.listComponentCells` is unchanged: its result
is bounded by the airspace's corridors. Feeds and redaction no longer keep the plans that they look up, only their owners or ids.

A first attempt also clipped freezes. That broke the exemption of a flight with an exit, and added edges; the comparison in
`PlanOrderTest.partHasEdgesThatWholeFootprintsGive` showed it.

Tests: `AnalysisCostTest`, which failed before the fix, `PlanSlicerTest` and `AnalysisRunnerTest`.

Cost: the order of a corridor constraint that needs several slices can have a needless edge, the same on every replica. Two operators' long analyses still
delay other analyses. `skyway order` still holds the footprints of its whole range, in the command's own heap. The effect on the speed of `verify` is unmeasured.
