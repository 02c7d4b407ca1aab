# An early export looks like lost plans

Reports: none
Status: fixed

`verify` failed on a [collapsed run on 204 machines](separate-machines.md): 385 lost plans of 31 million, 31 wrong verdicts, 11 invalid conflicts and 67 wrong reads.

**Cause.** The nodes lost nothing. `bench export-listing` wrote the plans that a stopped node had stored, and omitted its [deferred attempts](deferred-attempts.md) and the entries that were only in its log. `verify` took that file as complete.

**Evidence.** Three regions of three shards ran the rush at 5,000/s on four cores (603c0b44), with six kills. Busy loops shared the core of one shard's nodes. One node of each shard was exported when the load ended, restarted, and exported again once all were healthy.

| answered | export when the load ended | later export |
|---|---|---|
| 99.8%, without the busy loops | passed | passed: 233,508 plans |
| 66%; one exported node was still restarting | 9,351 lost plans, 1,073 wrong reads | passed: 176,231 plans |
| 44%; all nine nodes reported health | 4 lost plans | passed: 129,846 plans |
| 28% of 3,000/s, half of them through the national network | 410 lost plans, 6 wrong reads | passed: 57,980 plans |
| 67%, in airspace that two earlier loads had filled | passed, although it lacked 524 plans | passed: 482,509 plans |

The third row is the case of the 204 machines: a node is healthy while it has deferred attempts. So health alone is no condition for an export.

No early export gave a wrong verdict or an invalid conflict. Those need a missing plan in full airspace, which the 204 machines had. Removing 385 random late plans from the last row's complete listing
gave 357 lost plans, 2 wrong verdicts and 47 wrong reads. An invalid conflict needs three steps. A cancellation is missing, so a crossing plan that was admitted into its room counts as a wrong verdict, and as inactive.
A later plan has that one in its core, and the cancelled flight excludes it anyway, so only its conflict is wrong. (A missing core member was our first guess, but that counts as a lost plan.)
`EarlyExportTest` shows exactly that with one shard's early store, and no finding with its later one. So all four kinds of finding follow from an early export; the disks of the run itself are gone.

**Users are not affected.** During the four collapses, eight clients filed crossing plans with `wait_ms=0`, and read them from random nodes, with `consistency=latest` and `local`. They got 704 pages of the listing.
Each page equalled the final listing up to its `through`, and each `latest` page covered the acknowledged plan. No read of a plan had another status than the final one. The others got 503 or timed out, and a few `local` reads got 404, which is allowed.

**Fix.** The export refuses a store with deferred attempts. A listing file names the position through which it is complete, and `verify` exits with 2 if a history or another shard's file goes beyond it.
On copies of the early data directories of the second and third rows, the export refused five of six nodes. The sixth was the restarting one, whose listing ends early.

**Tests.** `BenchCommandsTest.refusesListingThatEndsBeforeHistoryInsteadOfReportingLostPlans`, and `test_export_refuses_a_store_with_an_undecided_plan`.

**Cost.** Earlier listing files must be exported again.
