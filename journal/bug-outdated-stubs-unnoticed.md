# A node opens a store with an outdated copy of `stubs/`

Reports: third ops leads
Status: fixed

An independent tester (a model) suspected it from the code. Such a store lacks the verdicts of the plans that were archived since the copy.

**Cause.** The stubs are a database of their own, and the store checked only that it exists.

**Fix.** The stubs count their flushes, and a checkpoint records that count in the index before the base. A lower count at the start is corruption. Older stores have no
count, which reads as 0.

**Test.** `StorePruningTest.outdatedStubsAreCorruption` failed before.
