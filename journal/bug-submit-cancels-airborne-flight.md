# A refused `submit` cancels a split flight in the air

Reports: clients 32, record 2, flights 1, flights 9
Status: fixed

An independent tester (a model) of the clients submitted the file of an airborne emergency again, with a token without scope
`emergency`. The command got 403, and cancelled both parts.

`SplitFlight` took the refusal of one attempt for the failure of the flight. It now changes nothing after 403, 404 or 410. After another
failure it reads every part, and never cancels a flight whose parts were all admitted. Without a verdict that ends the flight, its
cancellation has `unless_started`.

The same mistake had a second trigger, which a tester of recorded histories also found. A route with a later end begins with the same plans, so its exclusion cancelled the first parts
of the booked flight. Parts that belong to another flight with that reference now stay: each saved part names its flight in `flight_parts`,
and those of 0.2.0 are grouped by their times.

Our first fix caused a third, which a tester of that fix found. `--preempt` now saves a part as excluded before it books it with targets, so
a later run without the option took the flight for incomplete. Every emergency's parts are now looked up with their targets.
The same tester let a later flight share a part of an incomplete one. A part that another active plan names now stays too
(`incompleteFlightKeepsPartThatLaterFlightNames`).

Tests: `SplitFlightClusterTest.repetitionWithoutPreemptKeepsWholeEmergency`,
 `refusedRepetitionKeepsWholeFlight`, `excludedExtensionKeepsPartsOfBookedFlight` and
`excludedExtensionKeepsFlightThatIsItsPrefix`.

Cost: after a failure, one read for each part.
