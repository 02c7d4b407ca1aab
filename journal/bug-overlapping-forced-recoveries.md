# A node stops when a forced recovery overlaps another, or the return of a missing disk

Reports: the [model of forced recoveries](bug-forced-recovery.md#the-whole-rule-in-the-model)
Status: open

The model found two schedules, and `ForcedScheduleTest` expects both on the real replicator, each with a control. They were not run on separate processes.

| schedule | result | test |
|---|---|---|
| Two survivors that cannot reach each other are forced within one round trip, and one member answers both. The later one's frames are lost while the earlier one commits. | The later one stops. The earlier one is superseded. | `laterOfTwoSimultaneousRecoveriesStopsIfItsFramesAreLost` |
| A member answers and is cut off. Before it hears of the recovery, it fetches from a missing node that was started against the instructions. | That member stops. | `answeringMemberStopsIfItFetchesFromReturnedDisk` |

The node stops with `has different committed entries`, and keeps its data.

**Cause.** An answer binds its sender to nothing. It can answer a second forced member, or fetch more, and still counts as included.

**Why it is not fixed.** The answering member would have to promise one forced member, durably, to take no other log until that recovery ends. That needs a new field in frames and log records, and a further round trip.
The frames do not show which logs a recovery continued, only their hash, so an included member cannot tell a longer log from a shorter one before the conflict.
