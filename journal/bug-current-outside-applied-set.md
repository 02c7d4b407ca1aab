# `current` did not match the applied set

Reports: none
Status: fixed

Found by reading, after one sighting on nodes. A read of a replaced flight said that it had no active amendment, although one was active in the answer's `applied_set`.

**Cause.** The chain of amendments is read after the plan, and can pass `through`. Such plans go into `plus`, but another operator's flight, such as an emergency that withdrew the amendment, has a private id and was left out.
The opposite error was next to it: with `consistency=local`, an amendment counted as active at `through` although its partition had answered at a lower position.

**Fix.** `through` rises to a private plan's position. A plan by id needs nothing more, because its verdict and replacement are permanent; a dry run and a clearance are repeated at that position.
A local read lowers `through` to the position of the amendment's partition, which covers the session. A clearance does not accept that lower position.

Ending the chain at `through` was rejected, because it would name a withdrawn flight as current. `redacted` in `plus` would not name a set.

**Test.** `ReplacementAccessTest.includesPrivateWithdrawalOfAmendmentInAppliedSet` (three reads) and `AmendmentChainTest.lowersAppliedSetOfLocalReadToPositionOfLaggingAmendment`, which failed before.
On three regions with two shards, four readers raced about 220 withdrawals: 636 of 2,958 answers were wrong before the fix, and none of 2,719 after it.

**Cost.** A dry run or clearance that meets such a withdrawal runs twice, and is 503 if its shards cannot reach that position.
