# A salvage protected only 10,000 replaced plans

Reports: v4 leads 7
Status: fixed

An independent tester (a model) lost 10,050 flights whose amendments survived. The first 50 were booked again beside their amendments when resent.

**Cause.** One change of the configuration holds 10,000 ids, and the rest were dropped.

**Fix.** The salvage files as many changes as it needs. Nodes already combined the ids of all versions.

**Tests.** `SalvageBackupTest.protectsMoreReplacedPlansThanOneChangeHolds`. The tester's script showed the bug on 0.4.0, and passes.

**Cost.** 24 bytes in the configuration for each id.
