# An invalid request gets 503 during `cluster finalize`

Reports: K39
Status: fixed

The promise check (seed 503) saw an invalid amendment get "this refusal is not final" instead of 400.

**Cause.** `RefusalGuard` withholds a refusal that a concurrent change of the configuration may reverse, and assumed that a new cluster version may reverse any.

**Fix.** It may reverse only a refusal that names the cluster version or the cover version. Refusals carry only a code and a message between nodes, so the message decides. Running the request again would
need no such rule, but a small request's body is valid only during its event, and copying each one would slow the ordinary path.

**Test.** `WriteAttemptTest.withholdsOnlyRefusalThatConcurrentFinalizationCanReverse`.
