# Review of the protocol, the replica and their durability

## Problem

3,300 simulator seeds passed, but the simulator ran 6 to 20 s of small plans with clocks within 3 s. A model that had
written none of the code read `replication`, `replica`, `storage`, the runtime and the transport line by line, and looked
where the simulator does not. Each finding below had a failing test before its fix, unless its row says otherwise.

No schedule was found that loses an acknowledged plan or saves a refused one.

## Findings

| | finding | fix | test |
|---|---|---|---|
| 1 | A valid cancellation of over 100 plans of 10,000 scattered cells listed over a million zones. Its 4.6 MB entry threw in the protocol thread, and each retry would have stopped another node. | An entry keeps one zone for each coarse zone and shard. Whatever is still too large gets 413. | `decidesCancellationWhoseTargetsCoverMillionZones`, `refusesPlanThatExceedsLogEntry` |
| 2 | A read whose answer from another shard exceeded 64 MiB stopped that shard's node. | 413. A listing page now counts cores too (this part has no test of its own). | `refusesReadWhoseAnswerExceedsMessageBetweenShards` |
| 3 | A cross-shard plan read as pending once *one* part was committed, and could then vanish. | Pending needs all parts. | `doesNotReportVoidAttemptAsPending` |
| 4 | Only the receiving node checked a read's age. A read that reached its shard much later saw evicted slots as empty. Found by the new time skips, not by reading. | The shard checks against its own `through`. | `refusesReadThatReachesItsShardAfterItsSlotsAreEvicted` |
| 5 | Watermarks were withheld while the store lacked entries that the log had dropped, but quiet promises were not. They close zones too, so plans could be judged without their past. The test shows the promise being reported; no seed reached a wrong verdict. | Horizons are withheld likewise. | `reportsNoHorizonWhileStoreLacksEarlierEntries` |
| 6 | A recovering member fell back to its own wall clock after 2 s without samples, and could start voting so. A clock a day ahead then put its stream's horizon a day ahead, which no restart undoes. | An answer needs a clock sample, samples do not expire during recovery, and the quorum ends the setting of the clock. | `keepsClockOfPeers...` (two), `countsNoAnswerWithoutClockSample` |
| 7 | After a restart with all clocks 30 minutes back, nothing was decided until they had caught up. | Recovery raises the clock to the closed position. | `decidesPlansAfterRestartWithAllClocksSetBack` |
| 8 | One attempt that waits for a failed shard group holds `through`. Independent plans were still answered, so admission control saw no backlog, and memory grew without bound in every other shard. | 429, and no appends, above 128 MiB of unapplied entries. | `refusesPlansOnceUnappliedPlansFillMemoryLimit` |
| 9 | A node that reached its group but no node of another shard never applied another plan, while entries kept coming. | After 5 s it copies the verdicts from its group. | `takesVerdictsFromItsGroupWhenNoOtherShardIsReachable` |
| 10 | A recovering or isolated node kept every vote pushed to it, and scanned them all at each flush. | Votes on unseen parts 2 s above the watermark are ignored, and requested later. | `keepsNoVotesForPartsFarAboveStalledWatermarks` (it checks the counter, not the memory) |
| 11 | When the local node of a shard had lost its majority, its 503 went to the client although another region could take the plan. | The call moves on. Only copies not known to be refused make the outcome unknown. | `usesAnotherRegionWhenLocalShardRefusesForLackOfMajority` |
| 12 | A malformed message stopped its receiver, so one faulty sender could stop its group. | It is dropped and counted. | `dropsMalformedMessagesOfEveryLane` |
| 13 | A late handshake of a peer's earlier start replaced the duplicate filter. Parallel connections could then deliver a part twice, and two entries would share one attempt's key. | One filter for each start. | `filtersDuplicatesAcrossLateHandshakeOfEarlierStart` |

For 8, a time limit on `through` would have stopped a lightly loaded cluster for no reason, and a limit on each stream's log
would have throttled a single-region cluster, whose one stream carries everything. For 9, dropping frames at a memory limit
could block the very watermark that frees the memory.

## The simulator

It gained time skips, clock errors of weeks, separate rollback of store and log, changes of zone policy, expiring windows,
future tokens, reads of plans in flight and the two unchecked kinds of read. Before the fixes, 9 of the first 600 seeds then
failed: 6 on a pending read (3), and 3 on an area read. No seed has failed so since the fix of 4.

Five of the next 5,000 seeds failed through a fault of the new check: a pending plan stamped seconds ahead lay above the
final listing. The simulator now waits for the verdict of every plan that read as pending, and still requires it in the listing.

## Wrong guesses

- The accept rule can lower a tail when a segment ends among older ballots. That is safe: an entry with a majority of votes is
  in every log of a higher ballot, so it is never the one truncated.
- A restarted candidate can reuse a ballot. Only one that was never elected, since f + 1 answers meet every majority of promises.
- The log's prefix might be dropped ahead of the store. It is released only by the store's durable position, and only after the
  checkpoint record's own sync. The order of syncs in the log, the segment pool and the store had no defect.
- A torn frame might be mistaken for data after the next write over it. Its header is overwritten, and the salt guards the rest.
- Duplicates hours later, forced recovery and switches of the adaptive policy were expected to fail. Their tests passed at once.
- The decoders of messages between nodes were expected to allocate by a damaged count. `BinaryReader` bounds each count by the
  bytes that remain, and the fuzz test passed at once.

## Left open

[The last section](#state-of-the-open-findings) has the present state of every review's open findings.

- If a majority of clocks jumps far *ahead*, positions follow and cannot come back. Fixed by [two clocks](clocks.md).
- Peers are trusted. A well-formed proposal with a damaged plan would commit and stop every replica at each replay.
- The sequencer bounds the executor's queue by events, not bytes. A stalled executor under very large plans can exhaust memory.
- A lookup by reference or of active plans builds its whole answer in memory before the limit of finding 2 applies.
- A cancellation like that of finding 1 occupies each executor for long: it decodes every target, and the engine closes
  coarse zones in quadratic time. This was read, not timed.
- While `through` is held, horizons behind the first unapplied entry stay in the log: 10 a second for each stream.
- Just after a restart of the whole cluster, a node can report that it serves before any stream has a leader. Fixed: it waits
  until every watermark passes the time of its first vote (`takesPlansAsSoonAsItServesAfterRestartOfAllNodes`, which failed before).

## Second review: the changes after 0.1.0

A model that had written none of the code read the changes from 73cdf9a to 560bfd5 in `engine`, `storage`, `replication`,
`replica`, `server` and `model`. It found no way to lose an acknowledged plan, to change a verdict or to give a wrong read.

| finding | fix | test |
|---|---|---|
| Streamed snapshots added an acknowledgement that release 0.1.0 drops as malformed. In a rolling upgrade, the first new node got one chunk of 2 MiB for each timeout of 1.5 s. By arithmetic, not measured, it could not catch up above about 6,000 plans/s. | ff42499: the acknowledgement is a request with one more byte, which 0.1.0 ignores. | `acknowledgesChunkWithRequestOfFirstRelease`; it failed before the fix |

| check | result |
|---|---|
| `skyway simulate`, seeds 7,100,000 to 7,120,499 at 0003d43, and 7,200,000 to 7,200,999 at ff42499 | 21,500 passed, 0 failed |
| `SerialEquivalenceTest` with a new seed and 20,600 histories | passed |
| The same test on 300 wider histories: up to 1,500 cells at a site, 75 cells in a reservation, 1,000 units and 200 slots | passed; the variant is not kept |
| `FormatFixtureTest`, and [real nodes of both releases](promise-check.md#result) on the same data directories | passed |

### The changed planted bug

Since d083c50, `IGNORED_VOTES` also ignores `doomAttempt`. The assertion and the seeds of `findsPlantedBug` are unchanged.
Seeds 1 to 200:

| the engine ignores | failed seeds | `WRONG_VERDICT` | stopped by the engine's own checks |
|---|---|---|---|
| other shards' votes, as before | 97 | 0 | 97 |
| only `doomAttempt` | 0 | 0 | 0 |
| both, as now | 96 | 58 | 8 |

The added part causes no failure by itself. It only lets the same defect reach the checker, so the test is as strict as before.

### Wrong guesses

- `findDecidedPlan` throws for a plan without targets whose window ends at Unix second 0. Both APIs refuse negative times, so no
  valid window ends there.
- `restorePlans` appends an unseen plan to its buckets without a sweep. No higher attempt can be there, because the plan's zones
  cannot have closed without it, and each lower one has been swept or dropped.
- `through` might pass a deferred attempt. A queue that a sweep skips waits for a watermark below its first attempt, and every
  other queue lowers the deferred position.
- A lazily released entry might name a reused handle. A row expires only after the last period of its entries.
- The store might reuse buffers that its thread still reads. They are released only after the checkpoint has succeeded, and no
  other checkpoint starts before that.

### Left open

These were read, not tested.

- A 0.1.0 node drops the rest of a batch at an `ADMISSION_LIMIT` message. That needs an overload during an upgrade, and votes and
  requests are sent again. The transport's version did not change with either new message.
- While a failed shard group holds `through`, the executor counts the whole span as queueing delay whenever it has deferred work.
  It may then refuse independent plans with 429 before its memory limit.
- Ordinary simulator seeds send tens of plans a second, so they rarely defer evaluation. `SerialEquivalenceTest` covers deferral
  and slices, but without the replica around the engine.

## Third review: boxes, HTTP/2, the memory limit and the AOT cache

A model that had written none of the code read the changes from 1108673 to 421a30c in `replication`, `replica`, `storage`, `server`,
`api`, `model`, `engine` and `bin`. It found no way to lose an acknowledged plan, to save a refused one or to change a verdict.

| finding | fix | test |
|---|---|---|
| JDK 25.0.3 runs the classes in an AOT cache after their JAR has changed. New JARs copied over an installation would have run the old code. | 421a30c names the cache after the JARs and the JDK. | shown with a one-class JAR and the node's options; no test in the tree |
| Any growth beyond the memory limit set the capacity to the current usage. After a full index had emptied, one freeze made the shard refuse every reservation, with 1 live plan and 87% of the index free. | 3848d5b lowers the capacity [in steps](memory-limit.md#what-to-measure). The index is now full up to 1/32 later, so four schedules start 4% above the limit instead of 1%. | `acceptsReservationsAfterConstraintInEmptiedIndex`; it failed before the fix |
| An HTTP/2 client that stopped reading kept its connection for good. Its idle stream was reset, but closed only once the reset was sent. | 471d623 releases the exchange at the reset. | `closesConnectionWhoseClientStopsReading`; it failed before the fix |
| If a source file changed during `bin/skyway`'s build, the training waited for the lock that its parent held. | 421a30c releases the lock first. | shown before and after with a stand-in for Maven; no test in the tree |

| check | result |
|---|---|
| Simulator seeds 8,100,000 to 8,101,499 at 3848d5b | 1,500 passed |
| `SerialEquivalenceTest` on 605 wider histories, which aim at wide counters and many boxes: up to 1,000 units, 61 cells at a site, 24 reservations and 20 slots | passed; the variant is not kept |
| Five real nodes, three of 1108673 at first, under `incident` at 1,500/s: an upgrade, a pause, an upgrade onto an empty disk and a downgrade | `verify` passed on 97,803 plans, with equal digests and no malformed message. All processes were suspended for 32 s, and 19 operations ended without an answer. |

### The durability check and the planted bugs

The assertion and the seeds of `findsPlantedBug` are unchanged, and the check at each acknowledgement only adds a way to fail. Seeds 1 to 200:

| planted bug | failed seeds | `LOST_PLAN` at the acknowledgement | `LOST_PLAN` from the earlier checks |
|---|---|---|---|
| `EARLY_COMMIT` | 196 | 196 | 0 |
| `MISSING_FSYNC` | 43 | 0 | 20 |

`EARLY_COMMIT` no longer reaches the final listing. But the new check believes the log's report of a sync, so `MISSING_FSYNC` still
has to be found there. Both detectors are thus tested, and the test is as strict as before. The new check counts a region once any of
its shards has synced the id, so it does not show that every part of a cross-shard plan is durable.

### Wrong guesses

- The gate on the hand-back might leave a stream without a leader. An owner still takes a suspected stream, and a surrogate's watermarks let it catch up.
- A queued fetch request might be answered from a stale state. The common index is computed when the answer is sent.
- The buffer that small request bodies share might outlive its event. Every path that parses later copies it first.
- A capacity might overflow the new table's integers. The airspace's validation has the same bound.

### Left open

These were read, not tested.

- A rejoining node does not limit its peers' intake. One that is slower than the load refuses plans until the load falls. After a partition or a pause, its `/v1/health` answers 200 meanwhile.
- The index's capacity rises again only at a restart, or when the index shrinks below the limit. Growth of 1/32 at a low usage still leaves a low capacity.
- A rejoining node has no `/metrics` until its API opens, and a SIGTERM before then stops it without a handover.
- A node of 1108673 counts each memory announcement as a malformed message.

## Fourth review: recovery, fences, partitions and deferred attempts

A model that had written none of the code read the changes from cd7baca to 74651ea in `replication`, `replica`, the engine's scheduling
and loading, the plan store, and the server's reads. It found no way to lose an acknowledged plan, and no defect in `replication`.
Each test below failed before its fix.

| finding | fix | test |
|---|---|---|
| A snapshot can carry a deferred attempt of a plan that the receiver has already stored. The receiver deferred the duplicate until its next step, and the snapshot's checkpoint came first. After a crash before the next checkpoint, the node decided and stored the plan a second time. The random engine tests put only saved plans into snapshots. | A duplicate is dropped with the snapshot's other omitted attempts. | `defersNoDuplicateOfStoredPlanFromSnapshot` |
| The engine listed an admitted plan that still waited for its deferred target. The second step of an area read looks plans up in the store, and silently omitted it. | The read waits until each listed plan is applied. | `listsAdmittedPlanOnlyOnceItIsStored` |
| A failed check of an exit or a contingency sets the deadline 0, which every applied position exceeds. So a repetition of a *pending* plan got 400, although the plan was saved. | 503 while the node has an undecided attempt. | `refusesExpiredPlanAsInvalidOnlyWithoutUndecidedAttempt` |
| An area read without a session failed if one of its shards had no majority, because it asked that shard for a position that it never reaches. | It falls back to that shard's position. | `readsWithoutSessionWhileOtherShardHasNoMajority` |

Simulator seeds 9,100,000 to 9,100,599 passed at b40b4c9, 9,200,000 to 9,201,499 at 8824e83, and 9,300,000 to 9,300,899 with the two
stricter checks below.

### The changed tests

| change | judgement |
|---|---|
| The checker compared a listing page only through the end that the page itself claimed. | Weaker: an end above `through`, or a page without progress, passed. Both now fail. |
| After a majority of clocks was wrong, the checker accepted every 400 for the rest of the seed. | Such clocks may refuse a current plan. A 400 for an acknowledged plan now fails, and the final probes need current plans to be decided. |
| `skipTime` also advances the monotonic clocks. | The earlier fault remains as `WALL_TIME_SKIP`. |
| The eviction schedule delays its read by a session instead of lost messages. | As strict: it fails without the partition's own check of the window. |
| The tests and the planted bug of quiet promises, zone priority and thread placement are deleted. | So are those features. The schedules with another purpose have replacements. |
| The tests of the unapplied plans' limit became tests of deferral. | The new ones reach the limit of deferred attempts, but not the 128 MiB of all unapplied entries. `refusesPlansOnceUnappliedPlansFillMemoryLimit` now does. |
| The test of an oversized answer between shards became a test of paging. | The 413 in `CallServer` remains, and lost that test. `CallServerTest` now covers it. |
| An idle member may send 40 to 80 frames a second to a peer, instead of 100 to 110. | It follows the pacing. Syncs are now bounded too. |

### Wrong guesses

- A leader might truncate committed entries at a limit. An entry beyond a limit commits only in a later ballot, and then no candidate with the earlier tail is elected.
- A recovering member might replace a binding limit by one of a later ballot. A voter fences only a ballot that has committed an entry, which ends the earlier limit.
- A relayed watermark might overtake an entry that its sender had truncated. A segment has no watermark while such an entry can still commit.
- A crash might keep the release of a fence without its cause. The writer logs the entries first. A report has only synced fences and limits.
- A proxy might miss the suspended member's fence. Any majority of fences includes one of the proxy's voters, whose report either has the fence or carries the suspension.
- A log of format 1 might lose its implied witness mark. Its first new record has the mark, together with any reset for damage.
- A latest read might miss a plan. A node publishes an entry's position before it votes, and a recovering node does not answer.
- A partition might void an attempt that another partition of its node saw first. Each gets its entries before the watermark that passes them.
- A backup of a stopped cluster might omit a deferred attempt. The log's base keeps the highest dropped position, which exceeds that store's `through`, so the backup is refused.

### Left open

These were read, not tested. Neither the corridor solver, admission control nor the transport was reviewed.

- The fallback for area reads ends once the working shard drops a plan that was replaced above the stopped shard's position. Under load that takes about 5 s. An answer after that needs occupancy from the store. [Fixed](read-path.md#area-reads-during-a-shards-outage).
- A forced recovery, or a start with all logs erased, takes its origin from each node's *lowest* partition. If another partition's store is ahead of every surviving log, regions can differ above the origin. The digests then stop a differing minority. [Fixed](recovery.md#forced-recovery-with-partitions).
- A clock lag makes `filed_at` early for good. An inquiry for the plans that *held* an area can omit a flight that was replaced during the lag. A fix needs the lag in each log entry, stored plan and replacement, and an index for `filed_from`.
- A node that has not yet seen a pending exit or contingency can still answer its repetition with 400. [Fixed](clocks.md#when-a-plan-is-invalid).
- A member that was cut off for 30 s cannot complete a side with fewer than f + 1 voters. Of three members, if another fails before it returns, the group needs an attestation. That is the stated cost of [suspension](recovery.md).

## Fifth review: layout changes, the configuration and archives

A model that had written none of the code read the changes from f4d3a33a to aa511ee2 in `replication`, `replica`, the engine's rule changes, the
server's layout code, `ApiEventLoop` and `ProtocolLoop`. By reading, it found no defect in the code that every cluster runs, or in the handover. But 10,200 further
seeds then found what it had missed: a successor saved an ended flight that had been refused with 400 (c5e398ee), and a large read could stop a node (573c9170).
Later seeds found a successor that took its service time from a minority of wrong clocks. Each test below
failed before its fix, unless its row says otherwise.

| finding | fix | test |
|---|---|---|
| The server admitted an archive change that omitted a standing closure, a flight that ends after the cutoff, or the cancellation of a kept closure. | It judges the change at its base version, the only one at which it can be admitted. Every plan that ends after the cutoff must be kept, and so must a kept plan's replacement. A removed plan cannot be kept again. The age counts from the end of the cutoff's slot, by the lower of the two clocks (no test of its own). | `refusesEditThatRemovesNeededPlan` |
| An archive that raced with the preparation of a layout change made a new node diverge. A copy that starts from an archive puts its whole digest into partition 0, and an earlier copy does not. | A layout names the archive from which its copies start, and a gateway serves no other. A later archive aborts the change, and the handover is checked at its base version. | `archiveAfterPreparationAbandonsSuccessor`; `layoutChangeStartsOnlyFromCurrentArchive` came with the fix |
| A node that had not heard of a successor took an archive change after the handover. | The check also reads the handover from the base version. | none |
| A node without `layout.json` asks for a copy. With an outdated one, it deleted its current generation at the start. | It refuses a file that is older than its data. | `refusesLayoutFileThatIsOlderThanItsData` |
| `layout change` sampled 7 days of plans, which is refused with 410 if the archive is more recent. | The sample starts after the archive. | none |

For the first finding, running the command's planner in the server would read the whole archive within one request. The server instead skips each block
whose descriptor ends before the cutoff. That scan is not timed on a large store. For the second, a replicated preparation would have blocked
archives after an interrupted command, and restarting the copies would have stopped every node.

Simulator seeds 10,100,000 to 10,100,499 passed at c9548619. So did 10,200,000 to 10,200,399, with every evaluation suspended as often as possible.

### The changed promise check

| change | judgement |
|---|---|
| A stall of the recorder excuses the requests near it, instead of its whole interval. | Stricter, except in one case: a stall *after* the fault excused a request that had no answer throughout the fault. The excuse now ends with the interval, so it is a subset of the old one. `answer_only_after_fault` was missed before. |
| `decided_at` may differ between replicas. | As strict: the field is new and documented as local, and `filed_at` is still compared. But nothing checked it. It must now follow `filed_at`; `decide_before_filing` was missed before. |

One earlier record of three faults passes the corrected checker, which reports all 28 planted errors in it.

### Wrong guesses

- A later log base might void a committed attempt. The receiver installs it only if its own stores cover every payload, and it ignores the discard of a deferred attempt.
- Void entries above S might be acknowledged, or read as pending. Both need the commit. An unseen handover lies above the closed position, so a commit within 1 s of that position is below S.
- A latest read in the predecessor might miss a plan of the successor. The successor learns S only from a decided handover, so a majority of each old group reports a position above S.
- A read from the stores might count a replaced plan that a partition holds only for its targets. The merge prefers the record with the replacement.
- A provisional corridor failure might use a reused handle. The new attempt lies above the waiting one, so it counts as absent.
- Two threads might run one API loop. A loop changes its thread only between polls, through a volatile field, and the only thread-local buffers end with their event.

### Left open

These were read, not tested.

- A hand-made archive change can still remove a plan that was not admitted and has no window after the cutoff, such as an excluded amendment of a kept plan. If its filing deadline has not passed, it is decided again when it is resent. No index finds such plans, and `skyway archive` keeps them.
- A flight filed with `max_delay_seconds` can leave an active duplicate, if two requests race and the node of the higher attempt fails before it cancels that. Its operator is not told. The filing, 29826bba, fa9a3daa and c5e398ee were only read.
- In every cluster, an acknowledgement now waits until all streams are closed to within 1 s of its position. That delays only `wait_ms=0` during a slow takeover.

## State of the open findings

| review | finding | state |
|---|---|---|
| 1 | Peers are trusted. | Stays. It is the stated fault model. Validating each entry in the protocol thread would cost every plan, and would not stop a faulty peer. |
| 1 | The event queue is not bounded by bytes. | Fixed: `countsLargeEntryByItsBytesUntilItIsProcessed`, which checks the count and not the memory. |
| 1 | Lookups build their whole answer in memory. | Fixed by the [paged reads](read-path.md). Only the positions of an area's active plans are listed at once. |
| 1 | A huge cancellation occupies each executor. | The quadratic part is gone with the coarse zones. Decoding up to 256 targets stays, as their cells are needed. It is still not timed. |
| 1, 2 | While `through` is held, horizons stay in the log, and the span counts as queueing delay. | Fixed by [deferred attempts](deferred-attempts.md): the log is released at the append position, and the delay counts only unindexed attempts. |
| 2, 3 | Old nodes drop new messages. | Obsolete, because mixed clusters are not supported. |
| 2 | Simulator seeds rarely suspend an evaluation. | Fixed: every fourth seed suspends as often as possible. |
| 3 | A rejoining node answers `/v1/health` with 200. | Fixed. |
| 3 | A rejoining node does not limit its peers' intake. | Stays, because a slow minority must not slow the others. |
| 3 | The index's capacity rises only at a restart or below the limit. | Stays. It causes early 429s and no wrong answer, whereas raising it risks running out of memory. |
| 3 | A rejoining node has no `/metrics`, and no handover at SIGTERM. | Stays. Its closed port is what sends clients to another region, and a stop without a handover costs one takeover, like a crash. |
| 4 | A suspended member cannot complete a small side. | Stays. It is the cost of [suspension](recovery.md). |
