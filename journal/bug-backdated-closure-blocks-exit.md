# A backdated closure ahead of an exit blocks its diversion

Reports: retest flights lead
Status: open

An independent tester (a model) of the last fixes filed a closure ahead of an aircraft that was leaving a freeze, with a start before the exit's time. The flight was amended once more before it reached
that closure. Inside it, a diversion through the closure's other cells was excluded. The flight keeps what it holds.

**Cause.** `ExitResolver` compares the closure's position only with that of the direct target, which is newer. So it takes the closure for one that predates the exit, and [those must bind it](bug-repeated-closure-ends-exit.md).
By the code, the same holds for a backdated closure that amends another plan.

**Fix.** None was tried. It must read the earlier versions of the exit and of the closure, which may lie in other shards.

**Test.** `lab/known-bugs/clients/backdated_closure_ahead_blocks_exit.py`.
