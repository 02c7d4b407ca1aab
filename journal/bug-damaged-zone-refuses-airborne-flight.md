# A damaged zone refused an airborne flight's release and exit

Reports: v4 maintenance 11
Status: fixed

An independent tester (a model) got 503 for `release_after`, and for an exit from a new freeze, in a zone that a salvage had marked as damaged.

**Cause.** `SalvageGuard` took every unsaved plan with reservations for a new flight.

**Fix.** An amendment passes if its targets hold all its triples in damaged zones and corridor networks, so a flight can also be rerouted elsewhere. New triples there must belong to a real exit, by the rule for suspended operators (`ExitCheck`).
The caller must be allowed to replace the targets first, because the answer would otherwise disclose a rival's route.

**Test.** `SalvageTest.airborneFlightReleasesAirspaceAndLeavesFreezeInDamagedZone`. The tester's script showed the bug on 0.4.0, and passes.

**Cost.** One latest read for an amendment in a damaged zone.
