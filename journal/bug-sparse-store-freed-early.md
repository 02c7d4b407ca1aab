# A store that was set aside loses its blocks although the disk has space

Reports: a lead on the fixes of 0.5.0
Status: fixed

An independent tester (a model) read it, and a unit test confirmed it. Only blocks that [were copied](bug-store-repair-fills-disk.md) were freed, so no plan was lost.

**Cause.** `SetAsideBlocks` compared the free space with the length of `plans.blocks`. After an archive, most of that is holes.

**Fix.** It counts the file's data with `SEEK_DATA` and `SEEK_HOLE`, once and after each freeing.

**Test.** `SetAsideBlocksTest.keepsBlocksIfTheDiskHasSpaceForAllButTheirHoles`.
