# Wrong clocks give valid requests a final refusal

Reports: history 12, known 13
Status: fixed

An independent tester (a model), area history, found this.
One node's wrong clock gives valid tokens 401 there. A majority of wrong clocks gives valid plans 400 everywhere.

**Cause.** Tokens are judged by the wall clock, and windows by the service time, even while the clocks disagree. `filed_at` is also reported to be wrong for 10 s after a step.

**Fix.** A voting node judges `exp` and `nbf` by the service time. That time is *disputed* while both the position clock, which follows no large step, and a member's wall clock contradict it.
Then a 400 or 401 that may depend on the time becomes 503, and tokens are judged by the wall clock, so that the administrator keeps access at a node with a right clock.

For the 10 s in which a step is not yet adopted, `filed_at` continues the earlier time. That is unchanged: no node can tell yet which of the two times is right. Nor can it if all clocks are wrong alike.

A further tester showed that after a downtime, one slow clock disputed the time. A wall clock now counts against a lag only within about 6 minutes of the position clock. A single clock that stood still during
the downtime still does until `confirm-time`, since that looks exactly like a majority that stepped forward.

**Test.** `FinalRefusalTest`, `ClockTest` and `lab/known-bugs/run.py wrong-clocks-refuse-valid-requests`.

**Cost.** While the time is disputed, a window that really is invalid gets 503 too.
