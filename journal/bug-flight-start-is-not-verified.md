# Any flight can claim that it has started

Reports: flights 8
Status: fixed

An independent tester (a model) of our fix for split flights stated a `flight_start` in 1970 for a flight in 20 days. The commands then
neither withdrew nor preempted it.

The node and the commands trusted the field. The node that gets a plan with `unless_started` now [finds the other parts](bug-split-flight-cleared-under-closure.md)
of each target, and their reservations give the start (`FlightStartVerifier`). The commands ask it by a dry run.

A stated start still holds while a shard has no majority, or if the listing takes over 2 s, so that no doubt withdraws a drone in the air. An
operator that really reserves an early first part has started, as with one plan.

Test: `SplitFlightClusterTest.statedStartWithoutEarlierPartDoesNotSpareFlight`.

Cost (unmeasured): one listing for each reference among the targets that state the field, and one read for each of their parts.
