# Active plans omit the constraints of corridors

Reports: record leads
Status: open

An independent tester (a model), area record, found that `/v1/active-plans` listed a corridor constraint only with `kind=constraints`, which should select a subset.

**Cause.** The engine visits the corridors through the area only in a query for constraints.

**Failed attempt.** In 4b8042f8, `ListingService` added the result of that query at the same position. Another independent tester (a model), area record, showed a worse bug:
while a shard's outage kept a corridor closure pending, the listing got 503 in healthy shards, so `close-area --withdraw` withdrew nothing there. It is undone.
A fix needs a further `kind` for `close-area`, `declare` and the console, which use only reservations and freezes.

**Test.** `CertificateClusterTest.activePlansOmitConstraintOfCorridorThroughArea` expects the omission. `lab/known-bugs/history/pending_corridor_closure_blocks_withdrawal.py` fails with the attempt.
