# A bare majority with one wrong clock stops crossing plans after a clock step

Reports: the simulator's [lasting faults](lasting-faults.md), seed 91001015 at d3ff806b
Status: fixed

All machines were suspended for 41 s. One node of shard 0 then crashed, and the wall clock of another went 6 hours back. Each plan across that shard waited 41 s, for as long as these faults lasted.

**Cause.** The service time takes a step only if a majority's wall clocks demand it, so that of shard 0 stayed behind while the other shards stepped forward.
A position clock followed the other shards only up to its own service time.

**Fix.** If its group's wall clocks demand no forward step, a position clock also follows another shard that is over 5 s ahead of the service time, up to the highest wall clock that may be right.
It steps to the reported time without extrapolation, so it never raises the highest position clock of the cluster. A member without samples of that shard follows its peers.

The service time stays as it was. Taking it from another shard would let that shard's wrong majority cause a 400 here; that was only reasoned.

**Test.** `UndeterminedTimeScheduleTest.decidesCrossingPlansAfterAllMachinesWereSuspended` failed before. The other two tests check the bounds. It was not tried on real nodes.
The fix also lets the slow node of `ForwardingScheduleTest` catch up, so that test now blocks its clock samples too, and still fails without its own fix.

**Cost.** Such a group now [disputes its service time](bug-wrong-clocks-refuse-valid-requests.md), so an invalid window gets 503. At first a slow node also [accepted expired tokens](bug-slow-clock-accepts-expired-token.md).
If the wrong clock is ahead while a majority of another shard's clocks is ahead too, the group shares that shard's [position lead](bug-positions-lead-after-clock-error.md).
