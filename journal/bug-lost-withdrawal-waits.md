# A withdrawal near its deadline waited 10 s for a 504

Reports: a lead of v4 history
Status: fixed

An independent tester (a model) saw this once on a healthy cluster, without a trace.

**Cause.** If an attempt across shards becomes void, or a forwarded one is lost, its proposal still counts as one that may save the plan. Each retry was past the filing deadline and was refused, so the request only waited for its timeout.

**Fix.** The request ends once the engine has passed that deadline without an undecided attempt. The answer stays 504, and a resend gets the final one. A 400 at once was rejected, because this path does not look up a verdict that the store may have received otherwise.

**Test.** `ProposalRetryTest.endsLostRequestOnceItsFilingDeadlineHasPassed`. On three regions of two shards, 112 withdrawals of flights in both shards were sent 0 to 120 ms before their deadlines, once for each version and case:

| case | 0.4.0 | now, together with the requests' deadlines |
|---|---|---|
| No fault | no 504 | no 504 |
| Two nodes pause for 350 ms in every 1.65 s | 21 got 504, after up to 10.4 s | 25 got 504, after up to 0.65 s |

The tester's own run was not traced, so that it had this cause is inferred.
