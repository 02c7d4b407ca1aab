# A withdrawal leaves the part of a split flight that has a constraint

Reports: retest tools lead
Status: fixed

An independent tester (a model) of the commands saw `close-area --withdraw` withdraw one part of a flight, although the manual says all parts or none. The other part also had a freeze.
That part is not cleared afterwards.

**Cause.** `SavedFlights.addFlight` omits such a part, because [its withdrawal would lift the constraint](bug-closure-lifts-constraints.md).

**Fix in 0.3.0.** None was tried. It must either spare the whole flight in all three withdrawing commands, or replace that part by its constraints.

**Test.** `lab/known-bugs/clients/withdrawal_leaves_part_with_constraint.py`.

**Fix in 0.4.0.** A flight is one plan, so a withdrawal replaces all of it or nothing. Test: `ExitCodeClusterTest.closureListsAirborneFlightWithConstraintAsStarted`. See [the amend call](amend-call.md).
