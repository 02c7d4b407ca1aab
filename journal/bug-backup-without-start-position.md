# A backup without `start-position` hid a loss

Reports: v4 leads 11, K4
Status: fixed

An independent tester (a model) collected a restored cluster's directories without that file. After `backup --data-root` and another restore, a lost plan's session got 200.

**Cause.** A missing file left the lost range at the restore's time. A salvage had the same fault.

**Fix.** Without a position, the range extends to the cluster's first own plan. Requiring the file would refuse clusters that never had one, and a salvage, which must work without it.

**Test.** `SalvageBackupTest.extendsLossToFirstPlanIfNoNodeHasStartPosition`. The tester's script showed the bug on 0.4.0, and passes.

**Cost.** Only without the file: one more pass over the history, and `history_lost` for a session from before the first plan, which has seen no plan of this cluster.
