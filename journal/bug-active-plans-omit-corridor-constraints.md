# Active plans omit the constraints of corridors

Reports: record leads
Status: fixed

An independent tester (a model), area record, found that `/v1/active-plans` listed a corridor constraint only with `kind=constraints`, which should select a subset.

**Cause.** The engine visits the corridors through the area only in a query for constraints.

**Failed attempt.** In 4b8042f8, `ListingService` added the result of that query at the same position. Another independent tester (a model), area record, showed a worse bug:
while a shard's outage kept a corridor closure pending, the listing got 503 in healthy shards, so `close-area --withdraw` withdrew nothing there. It is undone.

**Fix.** One boolean meant both "no reservations" and "with corridors". `AreaSelection` replaces it: the default has both, and the new `kind=cells` has no corridors.
`close-area`, `declare`, the console and the feed use only reservations and freezes, so they ask for `cells`.

**Test.** `CertificateClusterTest.activePlansIncludeConstraintOfCorridorThroughArea` is the former expected failure. `RandomReader` compares all three selections with the serial rule.
