# A salvage reported `complete` although garbage had replaced a log's last frames

Reports: v4 leads 3, K1
Status: partly fixed

An independent tester (a model) overwrote the frames of five acknowledged flights with random bytes. The report had no damaged file, and the zones admitted new flights.

**Cause.** Any bytes without the segment's salt counted as unwritten space.

**Fix.** After the last frame there must be filler, an intact old frame, or the bytes that the last frame recorded. Otherwise the log is reported, and makes no partition `complete`. See [the design](salvage-sources.md).

**What remains.** If the frames hold their *earlier* content, the disk equals, byte for byte, one whose node was killed before those flights. That one must count, or no crashed quorum could ever be `complete`.
The same holds for an old copy of a whole quorum. Only the operator can tell, with `--lost`. A starting node still takes garbage for a torn write, which a crash can leave too.

**Tests.** `WriteAheadLogTest.distinguishesOldContentOfRecycledSegmentFromDestroyedLastFrame` and `SalvageInputTest.reportsLogWhoseEndMayBeLost`. The tester's script showed the bug on 0.4.0, and passes.

**Cost.** One load for each written block of 4 KiB, and no I/O.
