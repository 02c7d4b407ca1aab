# A forced recovery never resumes, or discards the survivor

Reports: recovery 2, recovery 3, known 15, recovery retest 1, recovery retest 2, recovery retest 6, last 2
Status: fixed

An independent tester (a model) of recovery found the first two. With the option on the survivors only, as documented, the empty majority waited for ever.
With it on all nodes, the empty ones started an empty history if the survivor was over 2 s late, and the survivor's message advised erasing it. It was known
that a survivor without the option could differ from the others.

The option ended only the node's own recovery, accepted any majority, and nothing tied a disk to the history that continued.

- A forced voter reports the incarnations that answered it, and those recover from it alone.
- With a member missing, a forced quorum needs a member with data. It waits for every member that has once answered with data.
- It also waits for a survivor with uneven stores until that has the option too, and names it.
- A witness that missed the forced recovery and holds anything above the new origin ignores all frames, and sends no snapshot. It used to join unless the logs conflicted.
- Every message and page now says to keep such a directory.

A C++ model of one stream, outside the tree, started from the end of a forced recovery. Five exhaustive searches of 3 and 4 members, with one or two further
restarts on intact, old or empty disks, found no violation. Letting *any* empty member recover from a forced voter lost a committed entry in it. So a member
that restarts before it votes needs f + 1 voters, or another forced start. The other rules were not modelled.

`ForcedQuorumTest` shows all of it; known 15 was reproduced only there. Frames have a new mask and flag. A disk that missed a forced recovery now always needs the
documented new directory, unless it ends at or below the origin. A store without a log has no epoch, so only the digests check it.

The first version only made a superseded member ignore frames. A second tester showed that its own frames still carried incarnations that sent a voter back into recovery, and kept it from
being suspended. It now sends nothing, and members ignore a witness of a lower epoch.
That tester also made an empty member copy a superseded disk while the voters were paused. Such a copy is now superseded too.

A further independent tester (a model) of recovery showed that an empty node which copied only the survivor, and starts after the forced recovery, counted as superseded. `EpochGuard` applied to
every member with a ballot.

A forced recovery now records a hash of the log tails that it continues, and a member that has never voted joins if its logs have that hash. Any other such member exits once, and its next start moves the copy to
`superseded-N`. `lab/known-bugs/run.py superseded` runs both testers' scripts, which failed before.

A review suspected that two forced recoveries from different survivors get the same epoch. `ForcedQuorumTest.laterForcedRecoverySupersedesEarlierOneOfSameEpoch` reproduced it: when the first survivor returned,
a member stopped on conflicting committed entries. The log and every frame now carry the recovery's service time, and the later recovery supersedes the earlier. Clocks that were set back between the two reverse that order.

## The whole rule in the model

The model later got the forced step itself, epochs, superseded disks, the order of two recoveries, copies of the survivor and applied entries. It has no origin, loss bound or second stream.
Each search starts after an outage in which one disk has an entry that another lacks, and the others are erased. With one forced recovery, exhaustive searches of 3 members (up to two further restarts) and of 4 lost no entry of the continued history.

| weakened rule | result |
|---|---|
| two recoveries of one epoch are not ordered, or the clock was set back between them | a committed entry is lost |
| any member recovers from a forced voter | a committed entry is lost |
| no disk is superseded, or a copy of any log joins | a member meets an entry that conflicts with one that it has applied |
| a copy of a superseded disk is heard until it learns of the recovery | the same, in a voter |

The last row was the code's rule. A member now ignores every frame from before its forced recovery; `WitnessScheduleTest.takesNoEntryFromCopyOfDiskThatMissedForcedRecovery` failed before.

## Repeated and overlapping recoveries

The model found three further schedules, and `ForcedScheduleTest` reproduced each on the real replicator. Two are [open](bug-overlapping-forced-recoveries.md).

In the third, a second recovery is forced before any entry of the first one's epoch has reached its disks, while a missing member already leads in that epoch.
The epoch came from the logs' tails, and a member that had heard of the first recovery only joined it. So the missing member was not superseded, and both histories used the same ballots.
When it returned, a member stopped on conflicting committed entries.

A forced recovery now always starts the epoch above every promise. A forced member that a reachable peer's recovery includes waits for that peer, so that several forced survivors still start one epoch.
`secondRecoverySupersedesLeaderOfEpochWhoseEntriesItLacks` failed before, and the model fails with the earlier rule (`EPOCH_FROM_TAIL`).
The cost: a survivor that is forced again before its first entry now starts a further epoch. A disk that missed both is superseded even if it ends at the origin.

**Fix in 0.4.0.** The forced recovery and its tests are deleted, and an offline [salvage](salvage.md) replaces it.
