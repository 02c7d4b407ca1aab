# A salvage revived plans that a restore had lost

Reports: v4 leads 1
Status: fixed

An independent tester (a model) restored an early backup, and later salvaged the successor with all backups. A lost flight returned, admitted although the successor had excluded its resend, and a cell held 2 units at capacity 1.

**Cause.** A backup was matched only by its session key, which successors inherit.

**Fix.** A file is read only up to the first restore that separates its history from the cluster's, and the report names it. Stubs lose their replacements beyond that position. See [the design](salvage-sources.md).

**Tests.** `SalvageBackupTest.readsBackupOfPredecessorOnlyUpToTheRestore`, and `MaintenanceChainTest`, which passes every backup that was ever written. The tester's script showed the bug on 0.4.0, and passes.

**Cost.** None.
