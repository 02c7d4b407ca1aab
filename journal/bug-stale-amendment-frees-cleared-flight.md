# A shift that was decided on the ground took effect in the air

Status: fixed

A flight was cleared and 130 s into its route. A shift of 900 s with an `as_of` of 10 minutes earlier was admitted, and another operator then booked the rest of the route.
Such a request arrives from a paused node, or from `skyway amend` when it is repeated after exit code 4.

**Cause.** `as_of` had no lower bound.

**Fix.** A shift or diversion whose `as_of` precedes its target's `valid_from` has that time as its `FilingDeadline`, as a withdrawal has. So a clearance reflects it, or it is never
saved. A saved request keeps its verdict. A release is exempt, like a cancellation: it frees the same airspace whenever it arrives. A maximum age for every `as_of` was rejected, because it would
refuse harmless resends after an outage and still let a request follow a clearance.

**Limit.** With a later `as_of`, a delay above the time flown still frees the route. A node cannot tell a flight in the air from one that is late on the ground, and
refusing would stop the commonest use of a delay. The manual states this.

**Test.** `AmendmentClusterTest.changeDecidedBeforeValidFromCannotFollowClearance`, and the promise check.
