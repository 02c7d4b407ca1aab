# An `exit` booked any airspace in a damaged zone

Reports: retest of the salvage, find 1
Status: fixed

The first fix for [airborne flights](bug-damaged-zone-refuses-airborne-flight.md) let every plan with an `exit` pass. An independent tester (a model) added one to an amendment without any freeze,
and took a lost flight's cell on the next day. That flight's resend was then excluded. No release had this bug.

**Cause.** We assumed that the validation of an exit bounds its airspace. It checks only where the exit starts.

**Fix.** The check for suspended operators became `ExitCheck`, which the guard applies to a plan's cells in damaged zones. New triples must lie in the exit's 10 minutes, and in or beside another operator's freeze over the exit.

**Test.** `SalvageTest.airborneFlightReleasesAirspaceAndLeavesFreezeInDamagedZone`, which had asserted that an exit without a freeze passes. The tester's script showed the bug before the fix.

**Cost.** One read of the constraints for such an exit.
