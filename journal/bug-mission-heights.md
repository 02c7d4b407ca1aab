# Missions held the wrong layers

Reports: files 5, files 6, files 19, files 29, files 30
Status: fixed

Found by an independent tester (a model) of the importers. A home below the ground lowered every height, a DJI take-off from a roof was ignored, and
terrain following discarded the saved altitudes. A DJI return above the ceiling was accepted, and a fixed wing's return never descended.

Cause: each height had one reading, and the readers skipped `takeOffRefPoint`'s height and `globalRTHHeight`.

Fix: a leg has separate tolerances below and above, and covers a take-off from the planned elevation and from the ground. Saved altitudes give the
vertical time, and a survey with a rate limit holds all layers above it, because QGroundControl's `_adjustForMaxRates` raises waypoints by an amount
that it does not save. The DJI fields follow DJI's WPML reference. No autopilot was run.

Test: `MissionCoverTest`. Cost: a wider cover, and so a new plan id.
