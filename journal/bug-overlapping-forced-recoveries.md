# A node stops or diverges when a forced recovery overlaps another, or the return of a missing disk

Reports: the [model of forced recoveries](bug-forced-recovery.md#the-whole-rule-in-the-model)
Status: fixed

The model found two schedules, and `ForcedScheduleTest` expects them on the real replicator, each with a control. They were not run on separate processes.

| schedule | result | test |
|---|---|---|
| Two survivors that cannot reach each other are forced within one round trip, and one member answers both. The later one's frames are lost while the earlier one commits. | The later one stops. The earlier one is superseded. | `laterOfTwoSimultaneousRecoveriesStopsIfItsFramesAreLost` |
| A member answers and is cut off. Before it hears of the recovery, it fetches from a missing node that was started against the instructions. | That member stops. | `answeringMemberStopsIfItFetchesFromReturnedDisk` |
| The same, and it stays cut off until the peers have dropped the conflicting entries, which takes 8 s. | That member votes, and its store keeps a plan that the group has lost. | `answeringMemberKeepsLostEntryIfPeersHaveDroppedConflictingOne` |

A node that stops says `has different committed entries`, and keeps its data. By reading, one that diverges can give wrong verdicts until the digests are compared, and the first schedule can end so too.

**Cause.** An answer binds its sender to nothing. It can answer a second forced member, or fetch more, and still counts as included.

**Why it is not fixed.** The answering member would have to promise one forced member, durably, to take no other log until that recovery ends. That needs a new field in frames and log records, and a further round trip.
The frames do not show which logs a recovery continued, only their hash, so an included member cannot tell a longer log from a shorter one before the conflict.
Two checks without a new field were rejected by reasoning. The sources of a member's entries cannot be compared with the included members, because that mask loses each member that votes.
A comparison with the forced member's last reported tails would also supersede a member that had fetched from a second survivor, which is the usual case.

**Fix in 0.4.0.** The forced recovery and its tests are deleted, and an offline [salvage](salvage.md) replaces it. No running node takes part. The successor has a new cluster id, forked inputs are refused, and an old node that hears the successor exits.

**Test.** `SalvageInputTest.refusesForkedDisk` and `SalvageTest.oldNodeExitsPermanentlyOnceItHearsSuccessor`.
