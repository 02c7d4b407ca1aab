# A backdated closure ahead of an exit blocks its diversion

Reports: retest flights lead
Status: fixed

An independent tester (a model) of the last fixes filed a closure ahead of an aircraft that was leaving a freeze, with a start before the exit's time. The flight was amended once more before it reached
that closure. Inside it, a diversion through the closure's other cells was excluded. The flight keeps what it holds.

**Cause.** `ExitResolver` compared the closure's position only with that of the direct target, which is newer. So it took the closure for one that predates the exit, and [those must bind it](bug-repeated-closure-ends-exit.md).
The same held for a backdated closure that amends another plan.

**Fix.** `ExitHistory` follows `replaces` to the first version with the exit, and to the versions that the closure's plans on the route had at that position. The exit passes the closure if those have
only freezes that it starts under. An archived version, or over 1,024 versions, leave the closure binding. So does [an older closure elsewhere](bug-enlarged-closure-blocks-exit.md).

**Tests.** `AirborneClusterTest.exitPassesBackdatedFreezeOnlyIfItsFirstVersionIsNewer`, and `backdated_closure_ahead_blocks_exit.py` and `exit_with_earlier_closure_version.py` in `lab/known-bugs/clients`. All failed before.

**Cost.** One read for each version, only for a plan that the closure would otherwise exclude. If a version's shard does not answer, that plan gets 503 instead of an exclusion.
Alternatives get the closure's window only if the requested plan needs it too.

An independent tester (a model) of the commands found the same exclusion for a closure that starts now and also withdraws a flight. `lab/known-bugs/clients/withdrawing_closure_blocks_exit.py` failed before this fix, and passes with it.
