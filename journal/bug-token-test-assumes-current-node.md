# A test of invalid tokens assumes that its node never lags

Reports: none
Status: fixed

`SecureClusterTest.refusesInvalidTokensOnEveryEndpointMethodAndCommand` failed once on an overloaded machine. A token with a wrong audience got `UNAVAILABLE` from `WatchFeed`, not `UNAUTHENTICATED`.

**Cause.** It is inferred from the code, because the assertion omitted the status's description. `RefusalGuard` answers 503 instead of 401 if the node does not serve, has no majority, does not catch up within 3 s, or sees clocks that disagree. That is intended: an edit of the issuers can change an audience, so a stale node could refuse a valid token. A connection that the node closes, or the timeout of a request's input, also gives `UNAVAILABLE`. Both are less likely.

**Fix.** The test was wrong to require a final refusal from a node that may lag. It now repeats a call, at most ten times, only if the 503 says "this refusal is not final". Any other answer but 401 still fails it, so a different cause would show again, with its description.

**Test.** What the cluster test no longer requires, a 401 at the first attempt, is now required of `TestServer`, whose replica is always current: `SecureHttpApiTest.refusesInvalidTokens` on every route, and `GrpcApiTest.refusesInvalidTokensOnEveryMethod`. The failure itself was never reproduced.
