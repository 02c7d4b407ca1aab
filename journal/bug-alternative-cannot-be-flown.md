# An alternative omits where the aircraft is

Reports: apps 3, apps 13, later flights 6
Status: fixed

An independent tester (a model) of the commands got a layer alternative that reserved no take-off, and a delay alternative that freed the cell of a
drone in the air.

Only a reservation with layers 0 and 1 counted as a climb. Now a flight's first and last reservations also keep layer 0. And a moved amendment of a
started flight keeps the target's present cells until its route begins. A tester of the fix found that this also applied to a flight that starts
later in the present slot, which then got no alternative; it no longer does.

Tests: the two cases of alternatives in `AmendmentClusterTest`, and `AlternativeSearchTest.flightOnTheGroundHoldsNothingDuringDelay`. Cost: none.
