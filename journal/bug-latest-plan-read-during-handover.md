# A `latest` read by id can miss a plan during a layout's handover

Reports: simulator seed 50018553 at fe9bcc785
Status: fixed

In one of 20,000 seeds, a `latest` read of a stored plan returned a position below a plan that had been acknowledged 0.7 s before the request.

**Cause.** A layout change had handed over, and the successor had acknowledged the plan. The reading node lagged, and did not know yet that its generation had ended.
Its read had a position above that end, so any other query would have waited, failed, and been repeated in the successor. `Query.StoredPlan` never waits: it returns an empty state with that position.
`ReadService.readPlanState` then sends `Query.PlanById` with the position as a session, and without the mode `LATEST`. If a lagging replica of the successor answers it, the client can get 404 for an acknowledged plan, or miss its replacement.

The seed shows the first query's position. The client's wrong answer is reasoned from the code, and was not observed. It concerns `GET /v1/plans/{id}`, its explanation, and their gRPC and command forms. A session that covers the plan prevents it. Clearances do not use `StoredPlan`.

**Fix.** The second query keeps the mode. That costs a second round trip for a `latest` read of a plan that is not stored.
The simulator's clients now send that second query too, and `QueryChecker` judges its answer instead of the empty state. Making `StoredPlan` wait instead would delay reads of pending plans.

**Test.** `CurrentResponsesTest.keepsLatestConsistencyForPlanThatIsNotStored`. The seed replays with `bin/skyway simulate --first-seed 50018553 --seeds 1` at that commit. There is no scripted schedule yet.

**Replay.** The seed still fails at that commit, because its checker judges the first query. With the API's second query added there, the node answers that a layout change has replaced it, with and without the mode.
So this seed shows no wrong answer to a client, and the 404 remains reasoned. It needs a node that stays in the new layout, and whose new replica lags.

**Retest.** An independent tester (a model) read the seven other reads of two steps, whose first query always waits. All 8,957 `latest` reads at other nodes succeeded through seven layout changes with paused nodes. That script was not run before the fix.
