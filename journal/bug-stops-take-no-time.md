# Stops, corners and circles took too little time

Reports: files 12, files 18
Status: fixed

Found by an independent tester (a model) of the importers. A survey with 80 stops outlasted its plan by minutes, and so did 20 circles around a mast.

Cause: every distance was divided by the cruise speed.

Fix: `SpeedProfile` adds the time lost at stops and corners at 1 m/s², the lower of ArduCopter's two defaults (`AC_WPNav.h`). Circles follow the
limits of `AC_Circle::calc_velocities`, and a DJI wayline gets at least its `duration`. The speed in a corner is an estimate: it falls to 0 at a right
angle. No autopilot was run.

Tests: `MissionCoverTest` and `TrackImportTest.allowsForTheCornersOfADrawnSurvey`. Cost: with all fixes of this release, the sample flights that
changed hold 2 to 46% more triples, and have new plan ids. A line of two points is unchanged.
