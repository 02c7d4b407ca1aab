# With a truncated descriptor file, the copy of a store fills the disk

Reports: v7 core 3
Status: fixed

An independent tester (a model) truncated `plans.descriptors` on a disk that could not hold two stores. The node exited with `No space left on device` at every start.

**Cause.** [The blocks that a copy has passed](bug-store-repair-fills-disk.md) were found only through the old descriptors, so nothing beyond their end was freed. A deleted file had the same effect.

| option | assessment |
|---|---|
| tell the operator to delete `corrupt-N` | The node must return unaided |
| free as many bytes as the copy has written | The nodes cut their blocks differently, and the old store may be of another history |
| **search the block file for copied plans** | Chosen |

**Fix.** Beyond the last descriptor, `CopiedPlanSearch` bisects the file for the last record whose position, id, content and verdict equal a plan of the new store. Within the descriptors the exact search stays, because it frees whole blocks, so that a salvage can read the rest.

**Not changed.** The tester also read that `before-archive-N` is never freed. Its plans are archived, so the new store has only their stubs, and cannot confirm them. That was not run.

**Tests.** `SetAsideBlocksTest.freesOnlyCopiedBlocksBeyondEndOfDescriptors`, whose three cases failed before, and one with another history.

**Cost.** Only in that situation, about 25 reads of 4 MiB before each checkpoint of a large copy.
