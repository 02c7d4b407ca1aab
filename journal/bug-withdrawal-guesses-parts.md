# Withdrawals take another flight for a part

Reports: none
Status: fixed

A model suspected it from reading `SavedFlights.groupParts`, and a test confirmed it. After a full plan without `flight_parts`, any later flight with its reference counted as the next part.
So `close-area --withdraw` withdrew a flight outside the closure, or spared one that began two hours later as started.

The commands now use the node's rule, `FlightParts.isSplitPoint`: the next part begins in the last slot of the full one or directly after it, and shares a cell with it or, in that last slot, was filed next.
A plan with `flight_parts` joins only the parts that it lists.

Test: `SplitFlightClusterTest.withdrawalSeparatesFullPlanFromLaterFlightWithItsReference`, whose two cases failed before the fix.

Cost, by the code: a flight that 0.2.0 split exactly at a pause of its route counts as two flights, as it already did in the node.
