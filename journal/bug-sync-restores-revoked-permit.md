# A sync restored a revoked permit

Reports: v4 leads 5
Status: fixed

Found by an independent tester (a model). A permit was revoked between a sync's read and its first plan, and its holder was then cleared in the zone's added area.

Cause: the sync added a closure with the permits that it had read, and without a target.

Fix: only a plan that replaces a closure exempts anyone. An added closure keeps `binds_emergencies`. With a defective file, a changed zone with exemptions is [replaced by the union of both outlines](zone-identity.md).
The first version of that left the added area open if the revocation came first, as the script's variant with an invalid zone showed. A run that loses a race now reads again, up to twice, with the same `as_of`.

Tests: `concurrentRevocationHoldsInTheAddedArea`, `interruptedRunKeepsThePermits` and `defectiveFileKeepsThePermitsOfAChangedZone` in `ZoneIdentityClusterTest`. The tester's script showed the fault on 0.4.0, and passes.

Cost: the holders of a zone that takes over a changed neighbour's cells are bound between its two plans.
