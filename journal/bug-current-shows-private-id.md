# `current` shows a flight's id to a token without scope `plans`

Reports: none
Status: fixed

Found by reading. If an operator replaced its own constraint by a flight, its token with only scope `constraints` got `redacted` in `replaced_by`, but the flight's id in `current`.

**Cause.** `AmendmentChain` checked the visibility of an id only for the applied set. Another operator's plan ends a chain, so no other operator's id showed.

**Fix.** `current` is `redacted` by the rule of `replaced_by`.

**Test.** `ReplacementAccessTest.redactsCurrentFlightWithoutScopePlans` failed before.

**Cost** (unmeasured). For such a token, the active amendment is decoded once more.
