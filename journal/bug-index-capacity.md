# The index refuses plans below its limit after a restart, or after many cancellations

Reports: known 8
Status: fixed

A [review](protocol-review.md) had noted it, and both forms were then reproduced on one node.

| trigger | result |
|---|---|
| A restart with a full index, at a limit of 64 MiB | The index took 72 MiB and not 68, with 64 in use, and a cancellation got 429 |
| Freezes fill 90% of a limit of 307 MiB, and are cancelled | Flights got 429 with 220 MiB in use |

The limit counts allocated memory. A free run serves only its own size, and a load's threads each start chunks of their own. Both forms cause early refusals, and
no wrong verdict. A larger heap ends either.

The unused ends of a load's chunks, at most 8 MiB for each partition, now count toward the limit only once the index grows into them. A first attempt ignored all growth before the node served.
That let a node with too small a heap accept plans, which `MemoryScheduleTest` showed.

Whenever its free memory has grown by a 32nd of its size, the arena
merges adjacent free ranges, and then splits them for any size. `FreeSpaceMerger` marks them in a bit set for each chunk, 32 ranges for each call of the arena, so no step sorts a large index.

Tests: `WordArenaTest.loadInPartsIsNoLargerThanItsRuns` and `reusesFreedShortRunsForLongRunsAndBlocks`, which failed before, and a script for each form in `lab/known-bugs`.

A merge takes up to a 64th of the arena's size meanwhile, and up to half a million steps at once before the arena grows. Its effect on latency was not measured. Live entries are not moved,
so free words between them still serve only short runs.
