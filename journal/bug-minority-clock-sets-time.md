# A minority of wrong clocks sets the time after `attest` or `bootstrap`

Reports: recovery 4
Status: fixed by [the quorum floor](quorum-floor.md); what follows describes 0.3.0

An independent tester (a model) of recovery found it. Valid plans got a final 400 from a healthy node. After `bootstrap` that lasted when all nodes had joined, because positions stayed a day ahead.

A member that heard no voter took the median of the clocks that answered, which in a bare majority can be a wrong one.

It now ends its recovery only if f + 1 clocks bound that median from each side, within 5 s. With 2f + 1 answers that always holds, so only `attest`, `bootstrap` and `--force-recovery` can wait.
The node says why, and continues when a clock is corrected or another node starts.

`ClockTest.attestedMajorityWaitsUntilItsClocksAgree` and `wrongMinorityDoesNotSetPositionsOfNewGroup` show it.

That ended the wrong answers, but one wrong clock made a bare majority wait. A clock that is over 15 minutes behind the log, as after a reset of the hardware clock, is now known to be
among the f wrong ones, and the others decide. `ClockTest.attestedMajorityIgnoresClockThatIsBehindItsLog` failed before. This assumes that positions lead the true time by less than that.

The group still waits for a clock that is ahead or only a little behind, and for any wrong clock at a first start. Two nodes whose clocks are both beyond the log see the same after a short downtime with a fast clock as after a long one with a slow clock.
A statement that carries the operator's time could decide; that was not built, because it is no less work than correcting the clock. `lab/known-bugs/run.py minority-clock-sets-time` shows the wait, now with a fast clock.
