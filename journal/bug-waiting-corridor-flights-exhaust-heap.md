# In a shard's outage, flights that wait for a corridor closure crash the healthy shard

Reports: v5 record 2
Status: fixed

An independent tester (a model) filed 400 trivial choice constraints, and deferred a corridor's closure through another shard's outage. After about 11,300 flights behind it, all three healthy nodes ran out of memory.

**Cause.** Each waiting flight kept a prepared core search with a copy of the whole formula, which the limit on deferred plans does not count.

**Fix.** A waiting plan keeps that search only for a formula of up to 32 terms. Otherwise it is evaluated again when its blocker is decided. See also [the paused searches](bug-hard-formula-exhausts-heap.md).

**Test.** `CorridorBoundTest.keepsNoLargeFormulaForWaitingPlan`. The tester's script shows the crash on 0.4.0.

**Cost.** One more walk of the component for such a flight.
