# A withdrawal leaves the part of a split flight that has a constraint

Reports: retest tools lead
Status: open

An independent tester (a model) of the commands saw `close-area --withdraw` withdraw one part of a flight, although the manual says all parts or none. The other part also had a freeze.
That part is not cleared afterwards.

**Cause.** `SavedFlights.addFlight` omits such a part, because [its withdrawal would lift the constraint](bug-closure-lifts-constraints.md).

**Fix.** None was tried. It must either spare the whole flight in all three withdrawing commands, or replace that part by its constraints.

**Test.** `lab/known-bugs/clients/withdrawal_leaves_part_with_constraint.py`.
