# A scope allows too much, and a private id shows

Reports: guards 11, guards 12
Status: open

An independent tester (a model), area guards, found this.
Scope `plans` can cancel its operator's constraints, and `replaced_by` shows the id of another operator's emergency.

**Cause.** `Caller.mayManage` tests only for reservations. `Disclosure.redactRecord` keeps the replacement of a readable plan.

**Fix.** None has been tried yet.

**Test.** `lab/known-bugs/run.py scopes-and-private-ids`, which expects the failure.
