# Crossing plans fail with clock skew between shards

Reports: rules 19
Status: fixed

An independent tester (a model), area rules, found this.
With over 2 s of skew between two shards' clocks, crossing plans from the slower shard are never saved.

**Cause.** `PartRedirects` remembers a lead of at most 2 s, and a new stamp at the rejected bound arrives too late.

**Fix.** If the rejecting stream is over 2 s ahead, the next stamp is above its bound by a multiple of the rejection's round trip, at most 1 s.
The remembered lead keeps its limit, so a step of the clocks still cannot move positions ahead.

**Test.** `ClockScheduleTest.savesCrossingPlanFromShardWhoseClocksAreBehind`, with 2.1 to 45 s of skew; three of its four cases failed before. The tester's script passes.

**Cost.** Such a plan takes a void attempt, and its verdict waits for the slower clock.
