# A node that waits for a snapshot keeps every new entry

Reports: a lead of recovery
Status: fixed

An independent tester (a model) of recovery found it by reading. It then showed on three nodes: one lost its stores but not its log, and a proxy limited its bulk connections to 10 kB/s.
While the others took 60,000 plans of 2.5 kB, its live heap grew steadily from 30 to 336 MB. The run ended before the heap did.

**Cause.** A member without a complete store delivers no watermark, so it neither applies nor drops an entry. It still accepted every segment that fitted its log. The limit on unapplied entries stops only a node's own appends.

**Fix.** While a reachable peer has the required snapshot, a member whose logs exceed 64 MiB takes and requests no entries (`CatchUp.isLogFull`). That is like a loss of frames, so no safety argument changes.
Without such a peer there is no limit, because only entries could then help.

**Test.** `SlowSnapshotTest` of the replication module fails without the fix, with a kept log and with an empty disk. On the three nodes, the heap now stays at 160 MB, and the node serves 24 s after the proxy's limit ends.

**Cost.** Beyond the limit, a voter votes for no new entry until its snapshot ends. It may then need a second, shorter snapshot.
