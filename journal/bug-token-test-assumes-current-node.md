# A test of invalid tokens assumes that its node never lags

Reports: none
Status: open

`SecureClusterTest.refusesInvalidTokensOnEveryEndpointMethodAndCommand` failed once on an overloaded machine. A token with a wrong audience got `UNAVAILABLE` from `WatchFeed`, not `UNAUTHENTICATED`.

**Cause.** It is inferred from the code, because the assertion omitted the status's description. `RefusalGuard` answers 503 instead of 401 if the node does not serve, has no majority, does not catch up within 3 s, or sees clocks that disagree. That is intended: an edit of the issuers can change an audience, so a stale node could refuse a valid token. A connection that the node closes, or the timeout of a request's input, also gives `UNAVAILABLE`. Both are less likely.

**Fix.** None yet. The checks of each token on each endpoint should move to `TestServer`, where the test controls the replica's state.

**Test.** The assertion is as strict as before, and now prints the status's description. "This refusal is not final" there would confirm the cause.
