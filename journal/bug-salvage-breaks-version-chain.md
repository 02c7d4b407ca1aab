# After a salvage, a flight's early versions lacked `current`

Status: fixed

An independent tester (a model) salvaged a flight's first and third versions, and lost the second. The first one's answer and clearance named no `current`, as if the flight were cancelled.

**Cause.** The salvage deactivates such a version by a plain cancellation, at which `AmendmentChain` ends.

**Fix.** That cancellation's reference names the last kept version, and the chain continues there if that is a later plan with the same original id. No format changes.
The cancellation of a constraint is public, so it names no private plan.

**Test.** `test_first_version_names_the_current_one_although_those_between_are_lost` failed without the fix.
