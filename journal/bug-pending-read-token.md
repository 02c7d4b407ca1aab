# The session of a pending read did not cover its plan

Reports: promises 3
Status: fixed

An independent tester (a model) lost a submission's answer, polled the plan by id, and got 202 with a `session`. A lookup by reference with that token omitted the plan in 9 of 15 runs.

**Cause.** The token was the read's `through`. A plan is pending only while its attempts lie above that.

**Fix.** `PlanState` has the position of the lowest committed attempt instead of a flag, and the token is that position, as in the 202 of a submission.

**Test.** `CurrentResponsesTest.coversPendingPlanWithSessionOfItsRead`. In every simulation, `QueryChecker` requires that a pending read's position bounds the plan's final one.

**Cost.** A read with that token waits for the verdict, and is 503 while an outage prevents it. That already held for a submission's token.
