# A log that has lost its first segment counts as a witness

Reports: a review of the scrub
Status: fixed

A reviewer (a model) read that a node could forget votes unnoticed. It showed on real processes: an isolated node's only written segment was deleted, and the scrub continued in the next one. A peer lost its disk too. After a restart the three nodes served, although two disks had lost the votes for an acknowledged plan. The plan itself survived, presumably in the first node's store. With the fix they wait, and name both disks.

**Cause.** A log may start anywhere, since checkpoints drop its prefix. The replay noticed a lost prefix only if a later record continued a stream, and an isolated node appends no entries. It does write checkpoints, and its peers' incarnations, and both repeat the witness mark. The scrub is not needed: the first of several segments can vanish on a stopped node too. A salvage had the same mistake, and the commands that read stopped nodes had no such check at all.

| option | assessment |
|---|---|
| the scrub writes a marker until the truncation | It misses a stopped node, and a crash before the scrub's pass |
| a file with the first needed segment | Release 0.4.0 would truncate without updating it, so an upgrade after a rollback would discard intact logs |
| **the records prove that they are complete** | Chosen. It needs no new file or operation |

**Fix.** A log that starts after its first record is a witness only if it has a checkpoint. A checkpoint now has an empty segment at the tail of each stream that retains entries. Without the records of those entries, the replay finds a gap there, until a later checkpoint has dropped them. Release 0.4.0 reads such a segment in the same way. `LogInspector` now asks the replay.

The first version refused such a log even after a recovery, until its next checkpoint, so a start now writes one. The tests' simulated disk now numbers an empty log from 1, as the real one does.

**Remains.** A checkpoint that release 0.4.0 wrote has no tails.

**Tests.** `LostLogPrefixTest` repeats the history, and checks suffixes of an isolated member's log against the whole. Both failed before. A third case covers the recovery.

**Cost.** 46 bytes for each stream in a checkpoint, at most once a second.
