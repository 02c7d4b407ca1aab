# Positions stay ahead after a majority's clock error

Reports: the simulator's [lasting faults](lasting-faults.md)
Status: fixed by [the quorum floor](quorum-floor.md); what follows describes 0.3.0

After a majority's clocks had been up to 5 minutes ahead and were corrected, a flight that ended within the next minutes got a final 400, "has wholly ended".

**Cause.** Such a step fits the position clock's budget. That clock never goes back, and needs twice its lead at half speed. A deadline was judged by it alone, and no wall clock disputed the time any more.

**Fix.** A deadline gives 400 only once the service time has passed it too. Until then the plan gets 503.

**Test.** `ClockScheduleTest.doesNotCallFlightEndedWhileOnlyPositionsHavePassedIt`, which failed before.

**What remains.** That flight cannot be filed, because the proof that a refused plan is never saved needs every position to lie before its deadline.
If only some shards or nodes took the step, a plan across shards waits for the slowest clock, and a node that leads its group does not serve. `crossingPlanWaitsAfterClocksOfOneShardWereAhead` expects the wait.
Letting all position clocks follow each other beyond the service time would end it, but spread the 503 to shards whose clocks were always right. That was only reasoned.

A shard that restarts while its clocks are minutes behind can also find its streams closed that far ahead. Crossing plans then wait for its clock.
The simulator does not exempt that. It fails such a seed, and names this issue as a possible cause.

## A node that takes a backward step late

Seeds 87005568 and 87006870 at 63b99c83. A node that was cut off while the service time stepped back by minutes refused every plan with 503, for minutes after the partition.

**Cause.** It slowed its position clock later than its group. All then ran at half speed, so its lead stayed. From 1.5 s on, it found every watermark too old.

**Fix.** A position clock that leads its service time by over 1 s steps to a higher one that does so too, in its group or in another shard.
It uses the value as reported, without extrapolation, so the highest clock of the cluster never rises by it. It follows no clock at full speed, which a minority could keep ahead for good.
It takes no step above its own lead, so one node cannot renew a lead that has nearly ended.

**Rejected, by reading.** Setting the leading clock back breaks the loss bound of a forced recovery, which relies on it. Stopping it takes as long as the partition lasted.
Judging the node's health by its group's clock leaves the age of pending access changes, overload control and local retries on the wrong one.

**Test.** `PositionLeadScheduleTest.decidesPlansAfterOneNodeTakesBackwardStepLate` and `followingDoesNotSpeedUpSlowedClocks` failed before. Both seeds pass without an exemption. It was not tried on real nodes.

**Cost.** The group's lead can double in such a step, up to that of the returning node. The 503 for flights that end soon, and the wait for a shard whose clocks were right, then last longer. No format or message changes.

**What remains.** If the partition outlasts the step by more than the step's size, the group does not follow. The node then refuses plans for up to twice the step. `refusesPlansAfterPartitionThatOutlastsStep` expects that.

## A restart with corrected clocks

Seeds 2699 and 4382 at fd3020e6 fail the progress check with this wait. Most clocks were 162 s and 173 s ahead, the group followed them, and then all nodes stopped.
A majority was attested with corrected clocks. Its position clocks started at the true time, below the positions in its logs, so no verdict came until they had caught up.
With the check's timeout lifted, verdicts resume 148 s and 163 s after the attestation, and both histories pass every check. No answer is wrong.
Seed 2699 gets no hint of this issue, because nothing was applied at the wrong time, and the hint does not read the logs.
