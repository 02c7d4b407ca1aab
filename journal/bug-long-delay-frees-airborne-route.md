# A long delay frees an airborne route, and a diversion is cleared from its own first cell

Reports: K70
Status: open

Both are [limits of trusting a request](bug-amendment-trusts-stated-progress.md). Nothing was built; these are the reasons.

**The delay.** A drone that is late on the ground and one in the air send the same requests, including the one for a clearance. The first needs its route freed and booked later, and the second needs it kept. So no rule is right for both.
The manual of 0.4.0 also promises that such a delay "frees the route until the new take-off", so every option that keeps the route breaks a program that relies on it.

| option | why not |
|---|---|
| Refuse every delay above the time flown | It refuses the commonest amendment, that of a late take-off |
| Keep the old route too, until the new take-off | That changes the id of an existing request, so a resend during an upgrade would shift twice. And the hub stays blocked by drones on the ground |
| Let a shift state `starts_in_air`, and then refuse it | It protects only a client that knows of the risk, and that one can already file a diversion |

**The diversion.** Its clearance is right for its own route: a new plan with that route gets the same one. A stored version cannot tell it from a new take-off in the current slot, so a denial would ground those too.

Only tracking would settle either. `AirborneFlightTest.delayAboveTimeFlownReservesNothingUntilNewTakeOff` expects the first.
