# Speed changes and delays were read as only one autopilot reads them

Reports: files 7, files 10, files 11
Status: fixed

Found by an independent tester (a model) of the importers. A speed change behind a condition applied to the whole leg, PX4's and ArduPlane's speed
types were read as ArduCopter's, and a delay until a time of day took no time.

Cause: the interpreter had no state for conditions, and ignored the firmware. PX4's navigator ignores the type and resets the speed for -1,
`Plane::do_change_speed` takes type 1 as a minimum, and `do_nav_delay` waits for a time of day unless the seconds are above 0.

Fix: each reading that the file leaves possible is covered. A delay until a time of day is refused, because a late aircraft waits until the next day.
A `.waypoints` file without any sign of a fixed wing and without `--speed-mps` keeps ArduCopter's reading of type 1. No autopilot was run.

Test: `MissionCoverTest`. Cost: a wider cover, and so a new plan id.
