# An invalid zone makes another zone lose its permits

Reports: v6 tools 3
Status: fixed

An independent tester (a model) added a zone's second activation in a file that also had an unrelated invalid zone. That activation got no permits, without a warning. Once the first had ended, the loss was permanent.

**Cause.** A run with defective files added new parts without exemptions, and omitted the later step in which a complete run grants them.

**Fix.** It takes that step too. It first replaces the zone's other closures by ones that close at least as much, which is excluded if a permit was revoked since the read. Taking the permits from the ended closure in a later run was rejected: a revocation in between changes nothing, and so leaves no record.

**Test.** `newActivationBesideAnInvalidZoneGetsThePermitsUnlessTheyAreRevoked` failed without the fix, and the tester's script passes.
