# Earlier bugs and old data, checked against 0.4.0

**Problem.** Release 0.4.0 replaced the forced recovery, split flights, the first start and the links. Independent testers (models) had left 211 scripts for the bugs of 0.2.0, and 24 for those of 0.3.0.
Most start real nodes. They are outside the tree, so CI does not run them. Did a redesign bring a bug back, and does the data of every release still open?

A tester (a model) that wrote none of these changes ran them on 603c0b44d, up to seven at a time on four shared cores. The old data ran on fe9bcc785, and so did the twelve-region scripts, on twelve shared cores.
It read each script's expected and actual result, because an exit code of 0 can hide a case that was never reached.

## Results

| outcome | scripts |
|---|---|
| Passed unchanged | 205 |
| Passed as an adapted copy | 15 |
| Outdated: the trigger no longer exists, or the script expects a rule that has changed | 13 |
| Show a [known issue](../docs/known-issues.md) | 2: `connected_majority_waits_for_attestation` (two of its three cases) and `new_group_waits_after_one_erased_disk` |

No script showed a regression. After later changes to the API's threads and to crossing plans, 36 scripts of those areas and of the worst bugs passed again on e6ac43de6.

### Adapted

| script | change in the copy |
|---|---|
| `invalid_certificate_reload`, `expiry_alert_ends_while_old_certificate_is_served` | `cluster bootstrap`, because `init` ran two years earlier |
| `second_host_name` | `--api-names` |
| `diverged_node_serves_after_restart` | It deletes the start markers, to get a store from a second history |
| `restore_into_new_init_keeps_old_token_keys` | `reconfigure token-keys` first, as the refusal says |
| `withdrawn_issuer_key_keeps_feed_open` | `privileged_scopes` |
| `undecided_change_blocks_cancellation_of_old_flights` | Scope `recovery` |
| `wpml_return_height_ignored` | `--take-off-point`. Unchanged, it passed on another refusal |
| `preempting_amendment_withdraws_started_flight` | The race is at `valid_from`, 30 s earlier |
| `clients/booked_delayed_flight_gets_400` | It takes `too_early` for an active flight |
| `repeated_change_reports_failure` | It also drops the responses of `/amend`, and has a timeout of 12 s instead of 3 |
| `started_split_flight_is_withdrawn` | The large flight is one plan |
| `brief_loss_causes_lasting_congestion`, `packet_loss_stops_every_region` | They do not wait for a tenth of the CPU to be idle, which the shared cores never were |
| `broken_link_lifts_memory_limit` | It observes for 40 s instead of 140. The bug had shown within 30 s |

### Outdated

An asterisk marks a script that exits with 0 without reaching its case.

| script | why | test of its case |
|---|---|---|
| `forced_recovery_of_survivors_never_resumes`, `forced_empty_nodes_discard_survivor`* | No `--force-recovery` | `SalvageShardTest.decidesFromLogOfOnlySurvivor`, `test_salvage_keeps_or_reports_each_verdict_if_a_survivor_missed_a_layout_change` |
| `split_emergency_keeps_part_reported_as_cancelled` | A flight is one plan | `AmendmentClusterTest.excludedEmergencyWithdrawsNobody` |
| `split_flight_stays_partial_after_withdrawal`, `split_flight_stays_partial_at_quota`*, `refused_resubmission_cancels_airborne_flight`* | The same, so `submit` cancels nothing | `AmendmentClusterTest.refusesNewPartAndIgnoresStatedStart`; for stored parts, `TakeOffTest.deniesStoredPartOfSplitFlight` and `MergePartsTest` |
| `late_withdrawal_releases_started_flight`* | Its withdrawal, 10 s before the start, is now past the deadline | `test_withdrawal_that_commits_after_the_start_follows_no_clearance` |
| `capacity_change_starts_in_the_past`, `capacity_change_reaches_into_past_after_downtime` | They expect a verdict. The node [asks for `confirm-time`](bug-capacity-change-starts-in-the-past.md) | `test_capacity_change_without_start_ignores_a_flight_that_ended_in_a_downtime` |
| `attest_cannot_resume_after_crash_in_handover` | It expects a handover within 0.9 s, which is now announced first | `test_attestation_resumes_after_all_nodes_crash_in_a_handover` |
| `damaged_frame_length_blocks_link` | Its proxy parses the frame header of 0.2.0 | `FramesTest.refusesDamagedLengthBeforeThePayloadArrives`, `DatagramCodecTest.dropsEveryMutatedDatagramAndThenAcceptsTheOriginal` |
| `unreadable_file_causes_crash_loop`* | The node served without setting its state aside, probably because a start loads the index image | `test_node_with_an_unreadable_file_recovers_from_its_peers` |
| `known_16_clearance_ends_before_its_slot` | It copies the checker's former, wrong rule. `compute_denial` now uses the flight's exact end | `TakeOffTest.clearanceEndsWithTheFlightAndNotWithItsSlot` |

The last test is new. The other cases had theirs.

### Other observations

- **A hidden cause, fixed.** On starved cores, a capacity change probably had one attempt time out. The command printed only "undecided", without the later refusals that name `confirm-time`, as a second run did.
  It now prints the last failure (`ExitCodeClusterTest.changeWithUnknownOutcomeExitsWith4AndNamesTheLastFailure`, which failed before).
- **One first start hung, unexplained.** In `latest_read_names_withdrawn_amendment`, one of three running nodes had not answered a peer after 120 s, behind the test's proxies. The script deleted the logs.
  It passed in a second run. From then on a monitor waited to dump the threads of any node that had not served after 75 s, and found none.
- **A wrong guess.** Seven jobs on four cores were meant to finish sooner. Six upgraded nodes then missed a start timeout of 90 s, and a flight of 15 s was not booked. Both were run again with fewer jobs.

## The wrong answers, losses and leaks of 0.3.0

Twelve scripts of 0.3.0's testers belong to these rows. All twelve fail on 9e396532. Eleven pass now, and that of the late withdrawal is outdated. The tests below exist on main; that each failed before its fix is its author's record, in the bug files.

| bugs | tests |
|---|---|
| The forced recovery's reversed verdicts, divergence and lost crossing plans | `SalvageShardTest.reportsChainOfCrossingPlanUnlessItIsStored`, `SalvageShardTest.keepsCrossingPlansAndChangesThatOneShardMissed` |
| Overlapping recoveries; a superseded disk | `SalvageInputTest.refusesForkedDisk`, `SalvageTest.oldNodeExitsPermanentlyOnceItHearsSuccessor` |
| A rollback with outdated directories; a survivor that deletes its generation | `SalvageLayoutTest.mergesSurvivorsOfDifferentGenerations`, `SalvageLayoutTest.keepsPlansOfSurvivorsThatMissedChanges` |
| A false attestation | `PauseTest.earlierProcessFormsNoMajorityAfterItsMemberWasMovedAndAttested`, `test_paused_process_of_a_moved_node_neither_commits_nor_answers` |
| A second history | `RecoveryCommandsTest.waitsWhileNoDataVolumeIsMounted`, `test_rebuilt_first_node_waits_while_the_added_regions_are_paused`. It stays [impossible to detect](first-start.md) if every machine is recreated in the first hour |
| Split flights and shifts; guessed parts; a false `flight_start` | `AmendmentModelTest.concurrentRequestsEqualModelThatAppliesEachAdmittedOneOnce`, `AmendmentClusterTest.flightAtLimitOfTriplesShiftsByAnyDuration`, `AmendmentClusterTest.refusesNewPartAndIgnoresStatedStart`, `TakeOffTest.closureOverAnyLegDeniesClearanceDespiteEqualReferences` |
| A withdrawal and a constraint; an enlarged closure; a second freeze | `ExitCodeClusterTest.closureListsAirborneFlightWithConstraintAsStarted`, `AirborneClusterTest.currentPositionPassesClosureOverAircraftAndNoOther`, `RepeatedClosureClusterTest.delayedRequestLeavesNoFreezeAfterReopening` |
| Take-off: a late withdrawal, an early clearance, an emergency's closures, a lower `max_delay_seconds` | `test_withdrawal_that_commits_after_the_start_follows_no_clearance`, `TakeOffTest.clearsOnlyAfterValidFrom`, `TakeOffTest.reportsDelayAndTakeOff`, `TakeOffTest.tellsEmergencyWhichClosuresItCrosses`, `DelayedFilingTest.resendWithLowerLimitBooksOnce` |
| Reads: `near`, a pending plan's session, corridors, `current` | `PartialReadScheduleTest.listsCancelledAmendmentAsInactiveWithEveryFilter`, `CurrentResponsesTest.coversPendingPlanWithSessionOfItsRead`, `CertificateClusterTest.activePlansIncludeConstraintOfCorridorThroughArea`, `AmendmentChainTest.namesArchivedAmendmentWhoseReplacementIsAboveItsHomePartition` |
| Feeds: a redacted amendment, repeated events, an omitted flight | `FeedOutageTest.endsInsteadOfRedactingOwnAmendmentThatNoPartitionReturns`, `ClientOutcomeTest.deliversEarlyWithdrawalOnceAcrossConnections`, `FeedOutageTest.sendsClosureWithFlightThatAnotherReplicaHasDeferred` |
| Seed 7102953; `wait_ms=0`; digests in an outage | `SuspensionScheduleTest.keepsServiceTimeWhileItRecoversBesideOneSlowClock`, `AcknowledgementScheduleTest.acknowledgesAtCommitWhileLiveLeaderLags`, `ShardOutageTest.stopsNodeThatDivergesDuringOutage` |
| The console | [Its bug file](bug-console-misstates-closures.md) names a test for each, in `ConsoleClosureTest` and `ConsoleMessageTest` |
| Old data: the default noise, format 1, archives | `test_flight_keeps_its_id_after_0_2_0_lowered_the_default_noise`, `test_replay_keeps_the_verdict_of_a_long_search_or_asks`, `test_plan_that_0_2_0_archived_gets_its_verdict` |
| Time: a capacity change after a downtime, wrong clocks | `test_capacity_change_without_start_ignores_a_flight_that_ended_in_a_downtime`, `test_valid_plan_is_not_refused_finally_while_most_clocks_are_behind`. Clocks that are all wrong alike [cannot be detected](bug-wrong-clocks-refuse-valid-requests.md) |
| Imports | `UnstatedSettingsTest`, `MissionCoverTest`, `FlightCommandsTest.importFailsIfZoneStaysOpen` |
| Leaks: a generic scope, the directory's mode, a foreign `Host` | `SecureHttpApiTest.outsideTokenGetsPrivilegedScopeOnlyIfItsIssuerHasIt`, `DataDirectoryTest.closesExistingDirectoryToOtherUsers`, `HttpApiTest.insecureLoopbackNodeRefusesHostOfAnotherSite` |
| Leaks: a fast clock's token, a plan during a suspension | `test_revocation_covers_an_unused_token_that_a_fast_clock_issued_offline`, `test_briefly_isolated_node_saves_no_plan_that_is_sent_after_a_suspension` |

## Old data

Each of cd7baca, 3a0da642 and 9e396532 ran a secure cluster of three regions, once with one shard and once with two. It filed 240 random plans: flights across zones, amendments, cancellations, emergencies and all five constraints,
with exclusions and quarantines. It also filed two flights of three parts, one in the air, and a closure of two parts, and wrote two backups. The later two releases also archived 60 older plans, shifted a split flight and changed
the configuration; with two shards, they changed the layout. The new release then followed the changelog, with its commands verbatim.

| check | result in all six clusters |
|---|---|
| Every node's listing: id, status, position, conflict, `replaced_by` and content of about 250 plans; the digest | equal |
| Each random plan sent again | the same id, position and status. A plan that 0.2.0 archived gets 410 until the restore with its archive, as documented |
| `confirm-time`, `finalize`, `merge-parts` with its confirmations, then `amend` of both flights | each flight is one active plan, and can be shifted |
| `verify`; `inquiry` in the old archive; `layout change` of 0.1.0's cluster | exit code 0 |
| `restore` of the old backups; of those with a new increment; of the old archive with an old or a new backup | equal listings and resends |
| `salvage` of the old data directories without two of shard 0's three disks, then `restore` | equal listings and resends, except that 0.2.0's archived plans get 503 in the damaged zones |

An earlier run of 3a0da642, on starved cores, got 504 for 2 of 300 resends. The clusters were idle at their stop, and the installation steps for systemd and the kernel were not run.

**Programs of 0.3.0.** 0.3.0's commands and the new ones each made about 30 calls to a new node, as did 0.3.0's Java and JavaScript examples and 11 HTTP reads. Exit codes, statuses and JSON fields were compared with those of a 0.3.0 node.
The protobuf file, the OpenAPI file, the options, the metrics and the public Java methods were compared as text. The protobuf file only gained lines; no gRPC call was made.

Clearances differ as intended: 0.3.0's `skyway clearance` cannot parse `too_early`, and exits with 4. The changelog lacked the denial `unmerged_part`, two removed fields of `/v1/status`, the removed Java
methods and the client's new module path, and now has them. Its three upgrade lists had to be interleaved by the reader, and are now one procedure with additions.

## The scripts of 0.4.0's reports, at 1415772a

| scripts | result |
|---|---|
| salvage and restore | 16 of 16 pass, and both checks of the hourly backup |
| late requests, closures, zones and flights | 26 of 26 pass, and the four further checks of zones |
| answers and access | 17 of 18 pass, and the checks of the Python client and of large HTTP/2 answers. `resent_batch_is_reported_as_not_saved` has no result, because no token expires during its resend any more; `test_client_faults.py` has that case |

Nineteen of them first had no result, because three concurrent runs shared their ports and overloaded the machine. They passed when they ran alone. No control was run.

## The scripts of 0.2.0's reports, at 6fb3f38c

207 scripts ran three at a time on eight shared cores, without the four of twelve regions. 189 passed. Of the other 18, 17 are in the lists of [adapted](#adapted) and [outdated](#outdated) ones above; the adapted copies are gone, so they did not run.
`lookup_of_reused_reference_stalls_node` gave no result, because 1.3% of its 500,000 plans got 429 on those cores. Only exit codes were read, and no control was run.
