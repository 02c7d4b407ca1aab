# A write is reported as not saved after it has saved plans

Reports: v4 clients 9, history 4, and leads of both reports
Status: fixed

Independent testers (models) got `unauthenticated` from gRPC's `SyncZones` after it had reopened a zone, and 504 with the message "the plan is not saved" from delayed flights.

**Cause.** HTTP and gRPC each had a list of writing calls, and gRPC's lacked the sync, so its answer was checked like a read's. Four services each kept their own flag of having saved something, and
appended to the refusal's message.

**Fix.** `WriteCall` is the one table. Only its calls get a `WriteAttempt`, and no plan can be submitted without one, so a missing entry fails the call's first test. `ReplicaCalls` counts each submission
there, and discounts a refusal, a dry run, and a verdict at or below the session, which an earlier request saved. `RefusalGuard` turns any failure into 504 while the count is positive, removes "not saved"
from its message, and prevents later submissions. Each flight of a batch has its own count. A sync whose plans were all refused now gets 503 instead of 504.

One exception is deliberate. A review that loses to another, or whose revision is excluded after its check, still gets 400 although its record is saved: the record has no effect, the message says what
happened, and a resend could not change it.

**Tests.** `WriteAttemptTest`, and `test_late_requests.py` for the table. Both testers' scripts for the expiring token, which show the bug on 0.4.0, pass.
