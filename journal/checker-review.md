# Are the changed checkers and fault tests as strict as before?

A reviewer (a model) who wrote none of them read these changes between fd3020e6 and e04400adf. For `lab/checker/pom.xml`, `ClusterRecord`, and `airspace.py`, `cluster.py`,
`derived_load.py` and `edges.py`, the review starts at release 0.3.0. Two tests had become weaker, and were repaired; neither had hidden a fault. The last rows are later changes.

| checker or test | change | verdict |
|---|---|---|
| the verifier's slices | They replace components. | As strict. Reads had no test across slices. `findsExactlyTheChangedReads` now plants 36 errors in three profiles: a missing, repeated or unrequested entry, and wrong units or capacity. Seven slices and five parts find each, and pass the 36 right reads. |
| `HistoryVerifierTest`, `SlicedVerificationTest` | The passing listing of `CONFLICTS` at 1,000/s was deleted with the components. | **Was weaker.** It is back as `passesListingWithManyConflicts`. |
| `ClusterRecord`, `pom.xml` | salvaged intervals, the version | Equal without a salvage. Inside an interval, verdicts are assumed, and `ActiveSetChecker` checks the resulting active plans. |
| `QuotaScheduleTest` | After a restart, the operator may book up to 5% more plans. | **Was weaker**, because nothing bounded the memory then. It now requires the same index size, within 0.1%, at both refusals: 29,377,424 and 29,377,760 bytes. My first bound, on the used bytes, was wrong: they rise by 4.4%, because the refusal follows the allocation of a 4 MiB block. |
| `AcknowledgementScheduleTest` | It allows five 503s and three answers within 400 ms, in one half second of elections. | Stricter. It had ignored every error, and allowed 2 s throughout. |
| `ClockScheduleTest`, `UndeterminedTimeScheduleTest`, `PositionLeadScheduleTest` | Expected failures now require a verdict within 2 s. | Stricter. Two bounds follow the new design: a shard follows another by 240 s, and a rejoined node may lead by 300 ms. `doesNotFollowShardThatIsBeyondBudget` keeps the upper limit. |
| `SlowLeaderScheduleTest`, `ForwardingScheduleTest` | A slow node keeps its stream. | Equal. The deadlines are unchanged, and the second now counts the forwarded plans. |
| `ProgressChecker`, `ProbePlans` | A probe always has 2 s instead of up to 12. Clocks are corrected above a skew of 10 minutes instead of 5 s, and no time is skipped. | Stricter. An attested group gets `confirm-time` instead of corrected clocks, which is also an operator's action. |
| `NarrowLinkTest` | It models the connections' queues, and adds four cases. The bound on forwarded plans is measured after 1 s of idleness instead of 5. | Equal: every bound is unchanged. |
| `RetentionTest` | Its lost target now comes with a salvage's record. | Equal. The bug [needs a salvage](bug-salvage-resends.md), since a cancellation is otherwise stamped above its decided target. |
| `RecoveryCommandsTest`, `outage_cases.py` | They damage the log as well as the store. | Equal. With its log, such a node now recovers, which `test_majority_with_damaged_descriptors_keeps_its_logs_and_recovers` requires. The test of scopes is stricter. |
| `check.py` | permits, and the denial `take_off_passed` | Stricter for clearances. More amendments may get the 503 of a filing deadline, but each was already allowed a 400, or has one of the new deadlines. |
| `edges.py`, `archive_cases.py`, `faults.py` | new limits, the scope `recovery` | Equal. The limits are tested on both sides. |
| `airspace.py`, `cluster.py`, `derived_load.py` | They use the harness's parts, and add withdrawals at the deadline. | Equal. |
| `lab/promise-check`, until 09f3e4bee | batches, zone syncs, privacy, packet loss | Stricter: no check was removed, and 13 planted errors were added. Any sync counts as the sender of a zone's plan, so only `check_zones.py` ties its content to a file. |
| `OverloadedShardTest`, at 7dd482b55 | The expected failure now requires a verdict within 1 s or a 429 within 10 ms. | Stricter. |
| `maintenance_faults.py`, at fe9bcc785 | `move_nodes` no longer requires acknowledgements from the other nodes during a move, because the old process's exit gives 504s. | **Weaker**, and not repaired. Safety, and availability after the move, are still checked. |
| `salvage.py`, at fe9bcc785 | `--adopt` may refuse a damaged store. | Equal: the run then restores without it. |
| `check.py`, `check_changes.py`, `amendments.py`, until 9ec29fed, read by a second reviewer | A 503 for a flight that ends while it is sent; a 403 during a provisional suspension and 12 s after its end; a 400 for a diversion that arrives after the take-off | Each permits one more refusal, only in an interval that the record proves. None permits an admission. The 403 has a planted error. |

`test_load_spreading.py` once failed because it read the steering header just after the first plan had moved to another region, and found none. Nothing orders the two, so it now waits for both within the same 60 s. Its assertions on the header are unchanged. A second reviewer found it as strict, and suspects a failover; either version can pass without a handoff.

## Changes for 0.5.0

A reviewer (a model) who wrote none of them read every test, checker and harness that lost lines between 0bcf13ce and 69b2e16a, and ran nothing. Three were slightly weaker, and have since been repaired: `ListingReader` keeps a plan at or below its cursor, `ZoneImportTest` expects the refusal for a flight, and the interrupted sync runs with and without growth.

| file | change | judgement |
|---|---|---|
| the verifier's `ListingReader` | It follows `next_after`, and skips plans at or below its range's start. | The cursor follows [a fix](bug-listing-resumes-past-lost-plans.md). **Weaker:** it also skips them without a lost range, so a node that lists a plan at or below `after` at a range's start no longer causes a duplicate. |
| `ZoneImportTest` | It no longer expects the refusal of two height references. | Right [for closures](bug-sync-judges-files-separately.md), which `ZoneImporterTest` covers. `FlightImportTest` has since got a test of the refusal of a flight. |
| `ZoneSyncClusterTest` | The zones of the interrupted sync now also grow. | **Narrower:** its assertions are unchanged, but it no longer interrupts an exchange or a renaming of unchanged outlines. The concurrent runs keep those cases. |
| `SalvageTest` | A bare position above the cut gets `history_lost`. | Changed with [the fix](bug-listing-resumes-past-lost-plans.md). The same page is still required through `next_after`. |
| `RepeatedClosureClusterTest` | A closure inside a longer equal one is no longer separate. | Changed with [the fix](bug-repeated-closure-leaves-second-freeze.md), and in the changelog. Four new rows require one freeze. |
| `AirborneFlightTest` | A declaration's hour counts back from now. | Changed with [the fix](bug-stray-over-passed-route.md). The limit is tested on both sides, and the exit also for emergencies. |
| `ProposalRetryTest` | The hold of 2 s applies only to added keys, and one test accepts `OUTCOME_UNKNOWN`. | Changed with [the fix](bug-revoked-key-files-plans-under-slow-disks.md). A revocation holds plans for 22 s. |
| `RestoredStartTest` | A restarted node defers a lost session. | Stricter. The old test [asserted the bug](bug-founder-crash-hides-loss.md). |
| `UserCommandsTest`, `SerialReplica` | A replay names the flights at the closure's position. | Changed with [the fix](bug-resumed-feed-omits-reopening.md). The withdrawal is still required, by a second `watch`. |
| `amendments.py` | Every leg has a deadline, and a stop is a gap of one slot's length. | Follows [the fix](bug-late-shift-frees-later-leg.md). Stricter for admissions; it permits the matching refusal. |
| `test_rolling_upgrade.py`, `releases.py`, `.ci/run`, `.ci/build-previous-version` | The earlier build is the real release. The checks of `aircraft_id` moved to an upgrade from 0.3.0. | Stricter. |
| `RandomSalvageTest`, `SalvageInputTest`, `test_disk_faults.py`, `ConsoleMessageTest`, `PartitionHealthTest` | more cases and assertions | Stricter. |
| all others | versions, signatures, comments, added tests, and moved or extended fixtures | Equal. |

## The speed work for 0.5.0

An independent reviewer (a model) read every test, checker and harness that lost lines between 4983c1d4 and 43c5d558, and ran nothing. No safety check or seed was changed. The first four rows are weaker, and not repaired.

| file | change | judgement |
|---|---|---|
| `OverloadedShardTest` | At version 6 a 429 may take 1 s instead of 10 ms. After the first 1,000 to 4,000 of 6,000 plans, 20 may exceed 10 ms. | **Weaker**, because [plans now wait for credits](shard-credits.md). Nothing requires a refusal among those later plans. Version 5 keeps the old limits, the expected failure now requires 429, and the other cases are new or equal. |
| `LayoutScheduleTest` | One handover has 12 s to get ready and 12 s to finish, instead of 20 s in all. | It was weaker by 4 s, and has its 20 s again since [a fix](bug-successor-waits-for-periodic-checkpoint.md). |
| `ApiEventLoopsTest` | The tests of `ThreadCountController` went with that class. | **Weaker:** `ApiServer` still gives the API over half of the processors only while it sheds, and no test checks that. `StepSchedulerTest` checks only that a given limit holds. |
| `BucketsTest` | It was deleted with the purge of full runs. | **Slightly weaker:** it was the only direct test of the loads after `purgeBucket`, which remains. `LaneBoundsTest` checks the bounds against a recount. |
| `RepeatedClosureClusterTest` | The reopening follows the lease, and no longer the closure's answer. | Changed with [the design](closure-leases.md), which lists three cases that the old rule covered. The 250 ms are unchanged. |
| `ProgressCheckerTest` | It names the majority, instead of forcing the checker's choice with an empty disk. | Equal: the planted suspension and the expected error are unchanged. |
| `StepSchedulerTest`, `CoreTaskTest`, `NodeStallTest`, `DebuggedNode` | They follow [the pool of threads](run-to-completion.md). | Stricter. Each old case has a successor, and the protocol must keep its deadlines beside long steps. |
| `PollIntervalsTest`, `ThreadPrioritiesTest` | new intervals, and the store's priority | Equal: exact values that follow the product's constants. No latency limit in `FrameTimingTest` rose. |
| `SimulatedMember`, `SimulationConfig` | Payloads are random. One seed in eight runs at version 5. | Equal or stricter. Zeros would have shrunk to deltas, and unloaded the links. |
| `test_rolling_upgrade.py` | A second load continues the first on a slow machine. The test's timeout grows by that load's length. The sync's expected failure is gone. | The upgrade may take longer, but each request keeps its timeout. A load must still outlast it, and both are verified. The sync is stricter. |
| `.ci/run`, `test_certificates_and_moves.py`, `LoadRunnerTest` | The upgrade tests wait for the JUnit tests, the test of moved nodes starts last, and the generator's test loads its classes first. | Equal assertions and limits. Each had failed on a busy machine, and now avoids that condition. |
| the generator | It encodes ahead of the schedule, writes its own HTTP/2 frames, and uses Reno. | Equal as a recorder. Its own delays fall, so compare two builds only with one generator. |
| `LinkTest`, `TermExtractorTest`, `JsonInputTest`, `ZoneSyncClusterTest`, `SalvageBackupTest`, `test_upgrades.py`, `test_tokens.py` | more cases, and one expected failure that now passes | Stricter. |
| all others | signatures, added tests, and moved fixtures | Equal. |

## From ffb87025 to f61932a5

An independent tester (a model) read the tests and checkers that lost lines. These are weaker in some respect, and the others are equal or stricter. The replication tests had come to run only version 6. The five classes that extend `ClusterVersionsTest` and 120 random schedules now run version 5 too, and pass.

| file | change | verdict | why |
|---|---|---|---|
| SaturatedApiTest | The surge with retries lasts 8 s (was 10). Started share > 0.5 or 0.4 (was 0.8); 0.8 is now required only of a 60 s surge. With retries, the response p99 counts only urgent requests. The model reports an input delay up to 200 ms (was 100) | **weaker** in throughput and duration; stricter in latency | It accepts half the throughput in a short surge. 8 s ends where the known issue begins, so nothing tests 8 to 60 s, or bounds an ordinary request's first response. Stricter: 300 ms (was 400), bounds with retries (were expected above 2 s), no urgent refusal. **Since [restored](bug-retries-keep-requests-in-sockets.md),** with expected failures |
| AcknowledgementScheduleTest | Up to 7 late acknowledgements (was 3), and no 503 (was 5) | **weaker** in one number; stricter overall | 7 late or failed in all, where 8 were allowed, and each must now succeed within the same time |
| LayoutScheduleTest | One limit of 20 s for the whole change (was 12 s until ready, then 12 s) | **weaker** for one phase; stricter overall | Either phase may now exceed 12 s, but the sum is 20 s, not 24. A new test bounds the checkpoint at 3 s |
| SecureClusterTest | A 503 "not final" is retried up to 10 times before 401 is required | **weaker**, justified | G1 permits it on a lagging node. SecureHttpApiTest now requires an immediate 401 on every HTTP route, and GrpcApiTest on every method |
| GroupDelayTest | A silent node's delay is forgotten after 1,500 ms (was 200) | **weaker**, intended | It follows `REPORT_TIMEOUT_MICROS`. A new test pins the lower bound at 500 ms |
| ProposalRetryTest | The first refusal is now retried without limited links | **weaker**, intended | An immediate 503 is no longer required. The final 503 is, after about 0.65 s |
| simulator History | An empty `StoredPlan` read leaves the check of `latest` reads, and a `PlanById` follows in its place | **weaker** at the replica; equal for the API | It models the API's second read (K57), whose bound is the first one's `through`. The simulator cannot notice if the real API drops that read |
| simulator ProgressChecker | The exemption covers each non-voting suspended node, not only those suspended at the repair | slightly **weaker** | A suspension that is reported within the notice time after the repair is now exempt, if the node had a refused connection or its group a SIGTERM. `findsSuspensionThatFollowsRepair` is kept |
| test_restarts.py | `crash` loses its xfail. `refused` becomes `killed` (must pass) and `terminated` (xfail). `full-stop` (xfail) now waits 10 s. New `short-stop` | stricter, with one gap | `short-stop` turns a failure into `SetupError` if the start took over 8 s, which is still red. No case here has a refused connection |
| ApiEventLoopsTest | The meter's test uses a fake clock; its handler is no longer added by hand | equal or stricter | It has an exact value, but needs 30 samples (60 ms) to return to 0, where one sufficed (**weaker**, follows the new estimator). gRPC is added |
| `test_node_returns_after_damage_to_any_file` | The [sweep's](damage-sweep.md) sample replaced it | **was weaker** | It had lost four cases, resent a third of the plans, allowed extra plans, and passed without a file or without noticing the damage. All of that is back or asserted |

## From 6fb3f38c to dd6251b6

An independent reviewer (a model) read every test, checker and harness that lost lines, and ran one simulator schedule. No safety check or seed was changed.

| file | change | verdict |
|---|---|---|
| `SaturatedApiTest`, against 0.4.0 | It has that release's duration and rates again. The passing test of 80% throughput with retries is an expected failure, with a floor of 45%. | **Weaker**, because the product is: see [the trade-off](bug-retries-keep-requests-in-sockets.md). Stricter in latency: 300 ms instead of 400 without retries, and bounds for urgent requests. |
| `SaturatedApiTest`, against 6fb3f38c | Surges of 10 s are back, and the model reports at most 100 ms again. | Stricter, but **weaker** for 8 s with retries after 1 s: the 600 ms in the sockets and the share of 40% are no longer required. The bound of 30 s for a long surge limits little. |
| `BareMajorityTest` | At the end of a partition, the stalled member's ballot may change. | **Weaker**, [justified](machine-marker.md#a-test-that-depended-on-its-seed). A surrogate must follow a catch-up, the member must lead again, and the other six ballots must stay. That ballot is not compared even in runs without a catch-up. |
| `ShardFailoverTest` | The request in flight follows a use of its shard. | As strict for that case, and [right](bug-idle-node-answers-504-for-failed-shard.md). **Narrower:** the new test waits 12 s after the crash, so none has the old schedule. That gave 503 after 920 ms, within the old limit. |
| `ClientOutcomeTest` | The test of retry budgets has a stopped clock, and counts the requests. | Stricter: a shared budget cannot pass. It builds its destinations by hand, and refuses with 429 instead of 503. |
| `AbstractFlightClusterTest`, `OperatorClients` | An attempt has 20 s instead of 5, in nine classes. | **Weaker**, justified. The tests' proxy forwards with one attempt, and a reopening now [waits up to 5 s](bug-slow-closure-closes-reopened-area.md). No assertion changed, but these clients no longer have the default timeout. |
| `ProgressChecker`, `RecoveryExemptions` | An even group at version 6 gets the operator's statement if its waiting nodes lack a machine marker. | **Weaker**, as [the product](machine-marker.md) is. It reads the node's own marker, so it would also exempt a node that had failed to store one. `MachineTest` covers that case. |
| `Simulator` | In one seed of five, a reboot replaces the machine. | Stricter for safety, with the same random draws. |
| `RandomFaultTest`, `ReplacementSchedule` | Replacements of stopped processes get that statement. The expected loss in a group of six is gone. | Stricter: five group sizes must be safe beside voting processes, and odd ones must recover without a statement. Version 5 is added. |
| `ClockTest`, `PauseTest`, `RecoveryTest`, `SuspensionTest`, `WitnessTest` | They run at both cluster versions. | Stricter. |
| `SimulatedDisk`, `ScriptedMember` | An empty log starts at 1, and a scripted member has a marker. | As strict. |
| the damage sample, `damage_sweep.py`, `test_store_repair.py` | Eleven named cases replace eight drawn ones. | Stricter: it requires the file, the detection and the exact count, and resends every plan. Seven old cases remain; the eighth deleted the optional `first-log`. |
| `test_second_history.py` | The expected failure became two passing orders of starts. | Stricter in its assertions. **Narrower:** the three nodes no longer start at once. |
| `test_upgrades.py` | Without the upgrade step, a resend must get a 400 that names the first plan. | Stricter than the expected failure, which asked for that plan's id. |
| `test_salvage.py` | Two expected failures pass, and remain for data of 0.4.0. More paths are resent. | Stricter. |
| `ClosureFilingTest`, `RepeatedClosureClusterTest` | An expected failure passes, and a reopening follows a lease of 5 s. | Stricter. |
| `ZoneActivationClusterTest`, `ZoneIdentityClusterTest` | Three expected failures pass. The revocation meets each step of a sync, at both versions. | Stricter. |
| `ShardDirectoryTest` | The expected failure is now a bound on the contacts. | Stricter. |
| `RestoredStartTest` | A session is accepted after the polls only if no position was expected. | Stricter: the old case must now be deferred. |
| `DataDirectoryTest`, `ZoneImporterTest`, `ClusterModel`, all others | signatures, fixtures and added tests | As strict. |

These had had no second reader since 0bcf13ce:

| file | change | verdict |
|---|---|---|
| `SimulatedService` | It selects a handoff node. | As strict: `QueuedReplicaService` makes the same call. |
| `Disaster`, `ListedHistory` | adoption, lineages and stubs | Stricter. Adopted stores must agree with the serial rule. |
| `RandomSalvageTest` | It adopts, salvages twice more, and adds late disks. | Stricter, with the same random draws. Nothing requires that any seed reaches the adoption. |
| each `pom.xml` in `lab` | the version | As strict. |

No passing test of 6fb3f38c became an expected failure. Three new expected failures show less than their bugs, and the others assert the faulty behaviour:

- `test_urgent_calls_are_prompt_beside_very_large_caps` may pass or fail, and a busy machine misses its 300 ms anyway. It also takes a node's exit or a 500 for the known bug.
- `ClientCongestionControlTest` shows that the client keeps the host's algorithm, and no stall. On a host with Reno it would also pass after a fix.
- `test_node_that_missed_a_change_copies_only_with_enough_space_while_another_shard_is_down` asserts a log line. If the copy takes over 120 s in three attempts, it passes, which fails CI.
