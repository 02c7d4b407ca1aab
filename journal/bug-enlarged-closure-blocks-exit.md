# An older closure that is enlarged over an exit blocks its diversion

Reports: retest flights lead
Status: fixed

A developer (a model) found this remainder of [the backdated closure](bug-backdated-closure-blocks-exit.md). A closure predates an exit, and an amendment with the same start adds the cell that the aircraft has reached.
A diversion through the other added cells is excluded. The flight keeps what it holds.

**Cause.** `exit_freeze_windows` passes a whole freeze. That would also open the closure's original cells, [which must bind the exit](bug-repeated-closure-ends-exit.md).

**Fix in 0.3.0.** None was built. Granting the window to a route that avoids the original cells is unsafe, because the next amendment inherits it and can enter them. The rule would have to pass single cells.

**Test.** `lab/known-bugs/clients/exit_with_earlier_closure_version.py --enlarged`.

Since [the fix of a wrong admission](bug-exit-enters-freeze-with-equal-window.md), a closure that is filed again with more cells and the same window blocks an exit too, as the manual's exception allows.
An independent tester (a model) of that fix showed it: `lab/known-bugs/clients/refiled_larger_closure_blocks_exit.py`.

**Fix in 0.4.0.** `exit.current` passes every freeze over the aircraft, whatever its history or window. Test: `AirborneClusterTest.currentPositionPassesClosureOverAircraftAndNoOther`. See [the amend call](amend-call.md).
