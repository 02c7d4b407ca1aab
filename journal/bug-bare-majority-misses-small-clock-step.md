# A bare majority with one wrong clock delays crossing plans after a clock step below 5 s

Reports: the simulator's [lasting faults](lasting-faults.md), seed 96000371 at ab4143d6
Status: fixed by [the quorum floor](quorum-floor.md); what follows describes 0.3.0

Several suspensions of all machines left the service time of shard 0 4.7 s behind. One of its three nodes was down, and the wall clock of another was 14 minutes behind, so it took no step.
Each plan across that shard waited about 4.7 s for its verdict, for as long as these faults lasted.

**Cause.** [The fix for larger steps](bug-bare-majority-misses-clock-step.md) follows another shard only if that shard is over 5 s ahead.

**Attempt.** Both comparisons of that fix in `ClockSynchronizer` got a threshold of 1 s instead of `CONFIRMATION_TOLERANCE_MICROS`.
The tests of the core and the simulator pass with it, but finished too late for the release, so it was not merged. The seed passes with it, but its schedule differs, so that proves nothing.

**Test.** `UndeterminedTimeScheduleTest.delaysCrossingPlansAfterShortSuspension` expects the delay, and its end once the clock is corrected. It was not tried on real nodes.

Seed 3786 at fd3020e6 is this delay too. After a pause of 3.3 s, one shard stepped forward, and the other, whose bare majority had a clock 15 days slow, did not.
With a longer wait its probes get their verdicts, and the history passes every check.
