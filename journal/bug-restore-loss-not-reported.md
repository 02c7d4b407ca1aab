# A client is not told that a restore lost its plans

Reports: backup 3, backup 4, backup 5, backup 8, backup 9, backup 19, client 5
Status: fixed

An independent tester (a model), area backup, found six ways in which a client with a lost plan's session never got `history_lost`.

| report | cause | fix |
|---|---|---|
| 3 | A session file's key derived from the first node's address, so a restore to other hosts, or a moved node, ignored the stored session. | `cluster.json` stores the key. Successors inherit it, and `reconfigure addresses` stores it before the change. |
| 4 | The lost ranges were only in the cluster directory, so a second restore into a new `init` forgot them. | `/v1/cluster` reports them, and a backup's header has them and the key (`Lineage`). |
| 5 | The check was in the replica's queue, which some reads never reach. | The API checks the session and `after` where it parses them. |
| 8 | The Java client discarded the session, and then reported an unknown outcome or a pending plan instead of the loss. | It discards the session only when the caller gets `HISTORY_LOST`. |
| 9 | A feed sent no session, but advanced it past the lost range. | The client checks its session after each opening, before it accepts an event. |
| 19 | An offline backup ended at the highest shard's position, but a shard that had stopped earlier resumes from its own. | It ends at the lowest shard's position, and refuses data with a later plan. |

For 9 the report suggested sending the session with the feed. A feed then waits for that position in every shard, so it would not open in a
shard's outage. A read of `/v1/cluster` waits for nothing.

**Test.** `RestoreLossTest` and `ClientOutcomeTest` (`keepsLostSessionUntilLossIsReported`, `reportsLossOfPendingPlan`); each case failed before.

**Cost.** Backups and `cluster.json` have format 3. A backup of an earlier release has no lineage, so its restore takes the key and the ranges from
`--cluster`. A feed makes one more request when it opens. An offline backup is refused if clients still filed plans after one shard had stopped.

A tester of the area client found a seventh way: a long-lived client overwrote a lost token that another process had stored in their common file. Each request now reads that file first,
which costs a second locked access (`sendsSessionThatAnotherProcessStored`).
