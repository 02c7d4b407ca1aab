# After a salvage, a resent delayed flight books beside its kept amendment

Reports: v6 tools 11
Status: fixed

An independent tester (a model) booked an order with a delay, and diverted it into another shard. A salvage lost the booking and kept the diversion. The resent order was admitted without a delay, so it had two active flights.

**Cause.** Only the candidate that was being filed was compared with the salvage's lost and replaced plans, and that was another delay.

**Fix.** The lookup of a flight's candidates refuses the request if any of them is such a plan.

**Cost.** In a home zone that has such plans, a delayed filing always looks up all its candidates, as a resend does.

**Test.** `test_resend_of_a_lost_delayed_flight_books_nothing_beside_its_kept_amendment` failed without the fix. The tester's script passes.
