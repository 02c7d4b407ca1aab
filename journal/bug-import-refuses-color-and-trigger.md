# The importer refuses the colour of a GPX 1.0 track, and one of DJI's triggers

Reports: clients leads
Status: fixed

An independent tester (a model), area clients, found both in public files.

**Cause.** The allow-lists lacked `topografix:color`, which GPX 1.0 puts directly in a route or track, and `betweenAdjacentPointsIncludeFirstPoint`.

**Fix.** A line's `color` is ignored. No specification of the trigger was at hand, so its camera and gimbal actions get the optional time of a stop at each point, and `hover` and `panoShot` are refused.
Other private elements, and actions such as `targetDetection`, may change the flight and are still refused by name.

**Test.** `TrackImportTest.ignoresOnlyTheColorAmongPrivateElementsOfGpx10` and `RouteFormatTest.readsWpmlTriggerThatIncludesFirstPoint` failed before.

**Cost.** If the aircraft does not stop for those actions, its plan holds the cells longer than needed.
