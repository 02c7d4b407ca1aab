# Active plans omit the constraints of corridors

Reports: record leads
Status: fixed

An independent tester (a model), area record, found that `/v1/active-plans` listed a corridor constraint only with `kind=constraints`, which should select a subset.

**Cause.** The engine visits the corridors through the area only in a query for constraints.

**Fix.** If a corridor passes through the area, `ListingService` adds the result of that query at the same position. `close-area`, `declare` and the console select plans by their reservations or freezes.

**Test.** `CertificateClusterTest.activePlansIncludeConstraintOfCorridorThroughArea` failed before.

**Cost** (unmeasured). Such an area takes a second query. Its listing, which `close-area` and `declare` use, also waits for an undecided constraint of those corridors.
