# A stray over the last hour's route could not be declared

Reports: v4 flights 8
Status: fixed

An independent tester (a model) reported a delay in the air, and then declared a return to the hub. That got 400, so nobody was kept out. So did a return to a hub that the flight had left 50 minutes ago.

**Cause.** The check read only the active version, which omits the passed slots. And it counted the hour back from the declaration's end.

**Fix.** The hour counts back from now. `RecentRoute` adds each earlier version that had started when it was replaced within that hour, including its remainder, since an aircraft without a link never got the change.
The node reads earlier versions only while a declared cell is still too far.

The amendment's own `passed_route` would need no read. But a diversion drops it, and a client can state one that it never reserved.

**Tests.** `AirborneFlightTest.contingencyMayLieOnVersionThatWasFlownInTheLastHour` and `contingencyMayFollowFlightForAnHour`. One row of `contingencyIsBounded` expected the old hour, and now has the new boundary.
The tester's script shows both cases on 0.4.0.

**Cost.** One local read for each version of the last hour, only for such a declaration.
