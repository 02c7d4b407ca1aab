# `--start` and `--end` shortened a flight

Reports: files 8, files 21, files 22
Status: fixed

Found by an independent tester (a model) of the importers. `--end` was accepted before a stated hold was over, a second landing sequence took time
from the real landing, and a tailwind was not covered. `--start` kept a GeoJSON flight's old end.

Cause: the least duration counted only cruising, all waypoints were taken as flown, and an airspeed as a ground speed.

Fix: holds, circles and prescribed stops count towards the least duration. Each landing is held until the end. With `--end`, a tailwind may double an
airspeed. `--start` postpones `end_time`, also for a reserved polygon.

Tests: `MissionCoverTest` and `TrackImportTest.postponesTheEndOfAGeoJsonFlightWithItsStart`. Cost: a wider cover, and so a new plan id.
