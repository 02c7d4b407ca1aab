# Three kinds of mission item held too little

Reports: apps 8, apps 9, apps 10
Status: fixed

An independent tester (a model), area clients and importers, compared covers with ArduPilot's source. No autopilot was run.

| report | how it showed | cause | fix |
|---|---|---|---|
| 8 | A hold after a circle was reserved at its centre, and not on its edge. | An item without a position took the last item's location without its radius. | Every such item adds that radius. |
| 9 | The altitude of a `VTOL_LAND` with a fixed-wing approach was not held. | Its first parameter and altitude were not read. | The landing is preceded by a circle at that altitude. |
| 10 | A fixed wing was still climbing on a leg that held only its final height. | Each waypoint counted as reached in height, but a fixed wing passes it at any. | `HeightLag` carries the rest of a climb or descent, at the slowest rate, into the next legs. |

**Test.** `holdsOnTheEdgeOfACircleWithoutAPosition`, `circlesToTheAltitudeOfAVtolApproach` and `continuesTheClimbAndTheDescentOfAFixedWingAfterAShortLeg` of `MissionCoverTest` failed before.

**Cost.** A wider cover, and so new ids. An approach that only the autopilot's `Q_OPTIONS` selects is not in the file, and is not covered.

## In 0.4.0

The approach that `Q_OPTIONS` selects is [covered](import-guesses.md).
