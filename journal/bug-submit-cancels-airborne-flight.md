# A refused `submit` cancels a split flight in the air

Reports: clients 32
Status: fixed

An independent tester (a model) of the clients submitted the file of an airborne emergency again, with a token without scope
`emergency`. The command got 403, and cancelled both parts.

`SplitFlight` took the refusal of one attempt for the failure of the flight. It now changes nothing after 403, 404 or 410. After another
failure it reads every part, and never cancels a flight whose parts were all admitted. Without a verdict that ends the flight, its
cancellation has `unless_started`.

The same mistake had a second trigger. A route with a later end begins with the same plans, so its exclusion cancelled the first parts
of the booked flight. Parts that belong to another flight with that reference now stay.

Tests: `SplitFlightClusterTest.refusedRepetitionKeepsWholeFlight` and `excludedExtensionKeepsPartsOfBookedFlight`.

Cost: after a failure, one read for each part.
