# A salvage took an erased log for complete, and left replaced flights active without a word

Status: fixed

## The end of a log

Unwritten space was zeros, so a log whose last frames had become zeros, as in a rescued disk image, looked intact. It counted toward a shard's quorum, and the report said `complete` although acknowledged plans were missing.
A starting node read it in the same way. There it counted as an old disk, which a recovery covers, except in a cluster of one region or after an attestation.

| option | result |
|---|---|
| An end marker after each frame | It adds 4 KiB to every sync, and zeros from the middle of a frame still look like a torn write. Reasoned. |
| A trailer in each segment | It misses zeros that end before the file does. Reasoned. |
| **No sector of a segment is ever zeros** | A new file is filled with 0x55, and frames are XORed with the salt, because a reused file holds old records of any content. One sector of zeros after the last frame is then corruption, for a node and for a salvage. |

Three ends remain that a crash can also leave. A node accepts them. A salvage reads such a log, names the file in `damaged_files`, and does not count it toward `complete`:
an invalid last frame; a last segment without its prepared successor; and zeros in a segment of 0.3.0 or earlier, where erased and unwritten space have equal bytes.
Frames that were overwritten with other garbage, or with the file's earlier content, still look like an old copy.

Tests: `WriteAheadLogTest.zeroedTailIsCorruption` and `truncatedSegmentIsCorruption`, and `SalvageInputTest.reportsLogWhoseEndMayBeLost`. All failed before.

## The targets of a lost amendment

A kept plan K replaces the missing M, which had replaced the kept T. K's original id leads to one target of M, and to none if M is from 0.3.0.

| what survives of M | result | test in `SalvageShardTest` |
|---|---|---|
| its log entry | K's admission proves M's. `LaterVersions` now follows all its targets, through any chain of plans in doubt, and they are withdrawn. | `withdrawsAllTargetsOfAmendmentInDoubtThatKeptPlanReplaces`, which failed before |
| only its id | T stays active, and is listed in `possibly_replaced`. | `reportsPlansThatLostAmendmentMayHaveReplaced`. `SalvageResult` requires that of every missing replacement. |

The second row cannot be decided. M's id is a hash, so the histories in which M did and did not name T differ in nothing that can be read. An equal reference is no proof, because references are reused.
Withdrawing on that guess would free the route of a flight that may be flown, whereas keeping T only wastes capacity, in zones that clear nothing until their release.

The list does not depend on K, because a lost cancellation leaves no trace at all. A replacement touches every zone of its target. So a live plan is listed exactly if none of its zones is complete, or a plan in doubt targets it.
That can be every live plan, at about 55 bytes each in the report.
