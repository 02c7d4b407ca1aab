# After a salvage, a resent delayed flight books beside its kept amendment

Reports: v6 tools 11
Status: fixed

An independent tester (a model) booked an order with a delay, and diverted it into another shard. A salvage lost the booking and kept the diversion. The resent order was admitted without a delay, so it had two active flights.

**Cause.** Only the candidate that was being filed was compared with the salvage's lost and replaced plans, and that was another delay.

**Fix.** The lookup of a flight's candidates refuses the request if any of them is such a plan.

**Cost.** In a home zone that has such plans, a delayed filing always looks up all its candidates, as a resend does.

**Test.** `test_resend_of_a_lost_delayed_flight_books_nothing_beside_its_kept_amendment` failed without the fix. The tester's script passes.

**A resend without `max_delay_seconds`.** The request's undelayed attempt, which had been excluded, was admitted when it was resent as a plain plan. With `resent=true`, `SalvageGuard` now also refuses an unsaved flight if one of its 120 delays is a lost and replaced plan.
The same test failed without that. Two separate flights with one reference and route leave the same survivors, so the earlier one is refused too, and must change its reference.
Only resends in such a home zone pay for the 120 hashes, on a worker. Checking every new flight there would multiply its cost for 30 days; without `resent=true` the plan is a booking of its own.
