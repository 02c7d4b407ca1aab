# A plan that was stamped twice could lose its certificate

Reports: none
Status: fixed

**Symptom.** `LargePlanClusterTest.admitsRoundTrip` failed once on a busy machine: a flight across two shards, alone in its airspace, had no certificate.

**Cause.** An attempt that was committed while a lower attempt of the same plan was undecided got the path `residue`. A slow shard causes such second attempts. This was found by reading, as the only way
to that path without another plan; the failed run's counters were not kept.

**Fix.** The attempt gets a verdict only if the lower ones are void, so its guard still holds. Its path is now `guarded`. Verdicts and digests do not depend on it.

**Test.** `ScheduleTest.keepsCertificateOfAttemptThatWaitedOnlyForVoidAttemptOfItsPlan` failed before.
