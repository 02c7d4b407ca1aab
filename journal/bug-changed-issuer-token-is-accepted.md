# A token outlives the change of its issuer

Reports: later last 5
Status: fixed

An independent tester (a model), area security, changed the audience of an issuer with `jwks_url`. Through a lagging node, 1 of 240 later plans with an old token was admitted.

**Cause.** `TokenGrant.requireAccess` verified such a token again asynchronously, and accepted it meanwhile.

**Fix.** A change of the token's own issuer ends the grant at once, with 503, and the next request verifies the token against the new settings. A first attempt only stopped
authorizing overtaken requests again, which lowered the share from 39 of 240 to 1.

**Test.** `KeySetUrlTest.endsGrantAtOnceOnlyIfItsIssuerChanges`, which failed before. The tester's script then showed no admitted plan in three runs.

**Cost.** Such a change also ends the open feeds of that issuer's tokens that stay valid. Their clients reconnect.
