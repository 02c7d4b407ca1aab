# A pending plan does not get 202 at its wait_ms

Reports: clients 34, core 5, record 11, known 21
Status: open

Independent testers (models), areas clients, core and record, found this.
A `wait_ms` above a minute at another shard's node ends with 504, and a resend can inherit an earlier request's longer wait.

**Cause.** `RemoteCalls` repeats the call each second, and each copy takes one of the plan's 64 request slots. `PendingSubmissions` checks only the first request's deadline. An overload's queue is also reported to exceed `wait_ms` by 8 s.

**Fix.** None has been tried yet.

**Test.** `lab/known-bugs/run.py wait-is-not-honoured`, which expects the failure.
