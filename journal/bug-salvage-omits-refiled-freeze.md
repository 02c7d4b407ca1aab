# A salvage does not report that a refiled freeze may have been cancelled

Reports: CI
Status: fixed

`SalvageInputTest.givesEqualOutputsInAnyOrderAndChangesNoInput` reached this case once a change of the protocol had altered the simulator's random sequence. A freeze across two shards and its acknowledged cancellation were both in doubt.
The salvage filed the freeze again, which is the safe side, and listed both plans as in doubt. But `possibly_replaced` lacked the freeze, so its owner was not told to check it.

**Cause.** That list came from the decided plans only, before any plan in doubt was filed.

**Fix.** It also names each freeze that is filed again. The test failed without that, and is unchanged.

**Cost.** None.
