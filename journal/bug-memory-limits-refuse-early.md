# Capacity changes and fragmentation cause refusals below the real limit

Reports: K38
Status: open

A review of the manual's limits found these remainders of [two](bug-capacity-changes-exhaust-heap.md) [fixes](bug-index-capacity.md). Both give 429, and no wrong answer. No fix was built.

**Capacity changes.** Each takes 8 bytes a cell in every partition for good, so a heap of 4 GiB refuses large ones after 16 million cells, even if they named the same cells again.
Reads of the past and `Configuration`'s history take old changes from memory. A fix has to read superseded ones from the store.

**Fragmentation.** `WordArena` merges adjacent free runs, but moves no live one. If every other short run is freed, half of the arena serves no longer run, and the limit counts it. A fix has to move live runs, and update the bucket or row that owns each.

**Tests.** `ChangeBudgetTest.refusesChangeOfSameCellsAfterSupersededOnes` and `WordArenaTest.growsAlthoughEveryOtherShortRunIsFree` expect the faults.
