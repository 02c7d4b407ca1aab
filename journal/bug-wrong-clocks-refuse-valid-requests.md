# Wrong clocks give valid requests a final refusal

Reports: history 12, known 13
Status: open

An independent tester (a model), area history, found this.
One node's wrong clock gives valid tokens 401 there. A majority of wrong clocks gives valid plans 400 everywhere.

**Cause.** Tokens are judged by the wall clock, and windows by the service time, even while the clocks disagree. `filed_at` is also reported to be wrong for 10 s after a step.

**Fix.** None has been tried yet.

**Test.** `lab/known-bugs/run.py wrong-clocks-refuse-valid-requests`, which expects the failure.
