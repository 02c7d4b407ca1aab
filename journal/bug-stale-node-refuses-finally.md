# A stale node gives a final refusal

Reports: clients 30, layout 9
Status: open

Independent testers (models), areas clients and layout, found this.
A cut-off node answers 403 to a resumed operator, and 400 for a corridor that was added meanwhile.

**Cause.** `TokenGrant` and `PlanService.encodePermittedPlan` refuse from the node's own configuration and airspace, however stale.

**Fix.** None has been tried yet.

**Test.** `lab/known-bugs/run.py stale-node-refuses-finally`, which expects the failure.
