# A lagging read omitted `current` of a live flight

Reports: none
Status: fixed

An independent tester (a model) of the API found this. A flight was amended twice, and a node was cut off from the second amendment's shard.
A read of the first plan there had no `current`, as for a cancelled flight, although the first amendment was active in its `applied_set`.

**Cause.** The chain reads each plan without a bound, so it can learn of a replacement above the read's position. It then read that replacement's home partition at the bound, and took an undecided plan for the end of the flight.
Dry runs, clearances and the answer to a resubmission share the code.

**Fix.** A replacement that its home partition lacks at the bound is above the applied set, so the amendment before it is `current`. If that partition is stale, the usual rule for an active plan applies: 503, unless the read is `local`.
The answer to a resubmission already names the first replacement, so it waits for that one, and has `redacted` after a timeout.

That fix still ended the chain after an archived plan, whose replacement may be removed too. But a removed replacement has a stub, and the previous plan's stub has its exact position, which tells the two cases apart.
`namesArchivedAmendmentWhoseReplacementIsAboveItsHomePartition` failed before. A plan that [0.2.0 archived](bug-archive-second-verdict.md) has no stub until a restore creates it.

Waiting for every replacement was rejected, because a `local` read would fail, and any other would take 5 s to do so.

**Test.** `AmendmentChainTest.namesAmendmentWhoseReplacementIsAboveItsHomePartition`, `namesAmendmentOnlyForLocalReadIfHomePartitionOfReplacementIsStale` and `waitsForReplacementOfResubmittedPlan`, which failed before.
In `history/lagging_read_omits_current_amendment.py`, 40 of 40 answers were wrong before the fix, and none after it.

**Cost.** Only the answers that were wrong change: they can be 503, and a resubmission can wait for the read's timeout.
