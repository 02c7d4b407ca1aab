# A stale node gives a final refusal

Reports: clients 30, layout 9
Status: fixed

Independent testers (models), areas clients and layout, found this.
A cut-off node answers 403 to a resumed operator, and 400 for a corridor that was added meanwhile.

**Cause.** `TokenGrant` and `PlanService.encodePermittedPlan` refuse from the node's own configuration and airspace, however stale.

**Fix.** Every HTTP and gRPC request passes `RefusalGuard`. It holds a 400, 401, 403 or 404 until the node has passed both the request's session and the moment of the refusal,
and otherwise answers 503 with the same reason. If the configuration has changed meanwhile, a token is judged again, and another refusal that the change can reverse becomes 503.
A refusal opts out if it follows from the request alone: malformed JSON, a plan's own fields, a missing token or scope. A 404 by id states its applied set instead, and control calls concern only their node.

The first version answered 503 after any concurrent change, which `lab/promise-check --changes` reported.

A further tester found two wrong values of `current`. A resend at a cut-off node omitted it, as for a cancelled flight; it is now `redacted`. A read could name an amendment above its
applied set; `plus` now has it.

**Test.** `FinalRefusalTest`, `CurrentResponsesTest`, `AmendmentChainTest` and `lab/known-bugs/run.py stale-node-refuses-finally`.

**Cost** (unmeasured). Such a refusal takes about as long as a verdict, and a recovering node answers a wrong token with 503. A first version [refused resends in an outage](bug-resend-fails-in-shard-outage.md).
