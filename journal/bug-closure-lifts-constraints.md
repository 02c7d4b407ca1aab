# `close-area --withdraw` lifts the constraints of a plan that also has a flight

Reports: last clients 1
Status: fixed

An independent tester (a model) of the clients closed an area in which one plan had both an unstarted flight and a larger freeze.
The command withdrew the whole plan, listed its freeze as still in force, and exited with 0. A flight in a cell of that freeze was then admitted and cleared.

**Cause.** `CloseAreaCommand` took every plan with a reservation for a flight. `submit --preempt` already skipped plans with constraints.

**Fix.** Such a plan stays active, and the command says why.

**Cost.** Its reservation keeps its airspace until the plan is amended or cancelled.

**Test.** `test_withdrawing_closure_keeps_the_freeze_of_a_plan_that_also_reserves_airspace`.

**Retest.** A tester (a model) of this fix saw such a flight listed as `active` although it was in the air. The command now reads its start too.
`ExitCodeClusterTest.closureListsAirborneFlightWithConstraintAsStarted` failed before.
