# A delay that was refused at the booking horizon counted as expired

Reports: none
Status: fixed

Found by reading. A request with `max_delay_seconds` could book twice near the 30-day horizon.

**Cause.** `DelayedFiling` may skip a delay only if [no attempt of it can be admitted](bug-delayed-flight-books-twice.md), and took every 400 for such an expiry. If the service time steps back during the request,
a delay that was within the horizon gets 400 too. The request then booked a shorter delay, while another copy's attempt at the longer one was still in flight.

**Fix.** Only the error of the plan's filing deadline skips a delay. Any other 400 for a delay above 0 becomes 503, or 504 once the request has saved a plan.
Comparing the deadline with the node's own clock was rejected, because the home partition judges it by its clock.

**Test.** `DelayedFilingTest.booksOnceIfClockStepMovesCandidateBeyondHorizon`, which showed both bookings before. It was not run on nodes. `skipsCandidateThatExpiresByClockOfItsHomePartition` covers the expiry.

**Cost.** Such a request fails until that delay is within the horizon again.
