# A token outlives the change of its issuer

Reports: later last 5
Status: open

An independent tester (a model), area security, changed the audience of an issuer with `jwks_url`. Through a lagging node, 1 of 240 later plans with an old token was admitted.

**Cause.** `TokenGrant.requireAccess` verifies such a token again asynchronously, and accepts it meanwhile.

**Fix.** None was tried. Authorizing an overtaken request again had raised the share to 39 of 240, so a node no longer does that after a change of issuers.

**Test.** `lab/known-bugs/run.py changed-issuer-token-is-accepted`. Its trigger is a race.
