# A pending plan does not get 202 at its wait_ms

Reports: clients 34, core 5, record 11, known 21
Status: fixed

Independent testers (models), areas clients, core and record, found this.
A `wait_ms` above a minute at another shard's node ends with 504, and a resend can inherit an earlier request's longer wait.

**Cause.** `RemoteCalls` repeats the call each second, and each copy takes one of the plan's 64 request slots. `PendingSubmissions` checks only the first request's deadline. An overload's queue is also reported to exceed `wait_ms` by 8 s.

**Fix.** `CallServer` ignores a copy of a call that is still open. Each request for an unconfirmed plan gets its 504 at its own deadline, and the plan is
proposed for as long as one waits. The time spent on a pending target now counts toward the wait too.

The wait already counts from the request's arrival, so a queue adds nothing to it. A request can still be queued for longer than a short `wait_ms`:
a 202 states that the plan is saved, so it cannot come before the acknowledgement.

**Test.** `HealthyShardTest.answersForwardedPendingPlanAtItsLongWait`, `countsWaitForPendingTargetTowardWaitOfAmendment` and `endsEachRequestForUnconfirmedPlanAtItsOwnWait` failed before. Both scripts
passed, after a crossing plan before the fault had restored their trigger.

**Cost.** One entry of a set for each open call from another shard; unmeasured.
