# A node with a slow clock accepts an expired token after a suspension of all machines

Reports: retest core 1
Status: fixed

An independent tester (a model) of the core found it in abfcad70, the fix of [a bare majority's missed clock step](bug-bare-majority-misses-clock-step.md). No release has it.

**Cause.** That fix lets the position clock step ahead of the service time, which makes the service time disputed. A node then judged tokens by its own wall clock, even if that was the slow one.

**Fix.** While the position clock is ahead of a disputed service time, a node judges tokens by the later of the service time and its wall clock.

**Test.** `FinalRefusalTest.ignoresWallClockBehindServiceTimeThatIsDisputedAsEarly` failed before, and so did `lab/known-bugs/recovery/slow_minority_clock_accepts_expired_token.py`.

**Cost.** None was measured. The refusal is a 503, because the time is disputed.
