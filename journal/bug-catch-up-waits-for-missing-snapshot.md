# A member waits for a snapshot that no peer has

Reports: the simulator's [lasting faults](lasting-faults.md)
Status: fixed

In one seed, a restarted member of a bare majority stayed at "catching up with their logs", and its group decided nothing.

**Cause.** A fetch skips the committed entries that the requester's store covers, and offers a base instead. Positions within a stream need not rise, so that base could also replace an earlier payload above the store.
The requester rightly refused it and waited for a snapshot. No store could advance without its vote, and every further fetch gave the same offer.

**Fix.** Such a base is not offered, and the entries are sent.

**Test.** `FollowerScheduleTest.offersNoBaseThatReplacesPayloadAbovePeersStore`, which failed before.
