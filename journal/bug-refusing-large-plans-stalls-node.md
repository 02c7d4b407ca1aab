# Refusing large plans stalls a node

Reports: v4 limits 8
Status: fixed

An independent tester (a model) left 200 large noise caps pending, and sent 40 flights of 10,000 scattered cells a second under them. Those got 429, but the node fell seconds behind, and another operator's plans got 503 or 504.

**Cause.** The gate's dry run was meant to take one slice. But an evaluation could pause only between periods of 16 slots, or between candidate cells. The search for one period's candidates compares every bucket with every constraint on it: two million pairs here.
So the gate was not the only case. Under caps that are decided, the same flights were accepted, and their evaluation stalled the node as well.

**Fix.** That search pauses too, and keeps its candidates for the later slices (`CellRuleCheck.PeriodScan`). The gate's [forecast](bug-pending-plans-refuse-independent-ones.md) takes two slices at most.
Refusing every large plan without a dry run, as the tester suggested, would have refused independent plans and left the second case.

**Tests.** `ManyConstraintsTest.scatteredFlightUnderManyCapsIsSuspendedWithinPeriod` and `forecastOfScatteredFlightUnderManyCapsTakesOneSlice`.

**Result.** One node had 150 decided caps, and got 10 such flights a second. Another operator had 14 of 96 plans admitted before, and all 96 within 54 ms afterwards, in single runs that also differ in admission control.
The tester's script passes, but the API now accepts only 18 of its caps, so it shows little. The two tests isolate the engine.

**Cost.** A paused evaluation keeps up to one more copy of its footprint.
