# A scope allows too much, and a private id shows

Reports: guards 11, guards 12
Status: fixed

An independent tester (a model), area guards, found this.
Scope `plans` can cancel its operator's constraints, and `replaced_by` shows the id of another operator's emergency.

**Cause.** `Caller.mayManage` tests only for reservations. `Disclosure.redactRecord` keeps the replacement of a readable plan.

**Fix.** Replacing a plan needs the scopes that filing it does: `constraints` for constraints, and `plans` for a flight or an overstay. `Disclosure` reads the replacement, and every answer has
`redacted` for another operator's flight. While the replacement's shard does not answer, listings and feeds redact it too.

**Test.** `ReplacementAccessTest`. Both of the tester's scripts pass.

**Cost** (unmeasured). Without scope `read` or `authority`, each replaced plan in an answer takes one more lookup. Without scope `constraints`, a submission's targets are decoded.
