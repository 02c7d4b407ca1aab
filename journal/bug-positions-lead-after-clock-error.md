# Positions stay ahead after a majority's clock error

Reports: the simulator's [lasting faults](lasting-faults.md)
Status: partly fixed

After a majority's clocks had been up to 5 minutes ahead and were corrected, a flight that ended within the next minutes got a final 400, "has wholly ended".

**Cause.** Such a step fits the position clock's budget. That clock never goes back, and needs twice its lead at half speed. A deadline was judged by it alone, and no wall clock disputed the time any more.

**Fix.** A deadline gives 400 only once the service time has passed it too. Until then the plan gets 503.

**Test.** `ClockScheduleTest.doesNotCallFlightEndedWhileOnlyPositionsHavePassedIt`, which failed before.

**What remains.** That flight cannot be filed, because the proof that a refused plan is never saved needs every position to lie before its deadline.
If only some shards or nodes took the step, a plan across shards waits for the slowest clock, and a node that leads its group does not serve. `crossingPlanWaitsAfterClocksOfOneShardWereAhead` expects the wait.
Letting position clocks follow each other beyond the service time would end it, but spread the 503 to shards whose clocks were always right. That was only reasoned.

A lead of 1.5 s is enough (seeds 87005568 and 87006870 at 63b99c83). A node that is cut off while the service time steps back by minutes slows its position clock later than its group.
All then run at half speed, so its lead stays, and it answers 503 until the service time reaches its position clock. The other nodes decide plans. `PositionLeadScheduleTest` expects that 503.
No fix was built. One would let a group's slowed clocks follow the highest, but a late sample overestimates a clock at half speed, and a step forward cannot be undone.
