# The bugs of 0.4.0, and every later find

The rows are the independent testers' (models') reports on release 0.4.0, the entries K1 to K74 that a review compiled from this journal, and the finds during the work on 0.5.0.
`=` joins reports of one bug. A K entry that a tester reproduced has two rows, so the counts are of rows.

Each cell comes from the linked file, and a script has checked that every named test exists. Nothing was run again for this table. A row names one test, and its file the others; where a fault remains, that is the test which expects it, if one exists.
*Fixed* applies to the reported case, and a file can name further limits. *Not reproduced* does not imply an attempt. Some fixes act only from cluster version 6.

| | fixed | partly fixed | open | no fix possible | not reproduced | all |
|---|---|---|---|---|---|---|
| Reports on 0.4.0 | 100 | 4 | 0 | 0 | 0 | 104 |
| K entries | 19 | 30 | 11 | 7 | 7 | 74 |
| Later finds | 104 | 7 | 8 | 1 | 0 | 120 |
| **All rows** | **223** | **41** | **19** | **8** | **7** | **298** |

| entry | journal file | status | test | cost of the fix |
|---|---|---|---|---|
| **Reports on 0.4.0** | | | | |
| maintenance 1 | [repeated-salvage](bug-repeated-salvage.md) | fixed | `RepeatedSalvageTest` | a larger header |
| maintenance 2 | [adoption-trusts-stores](bug-adoption-trusts-stores.md) | fixed | `RandomSalvageTest` | one read of each adopted store |
| maintenance 3 | [repeated-salvage](bug-repeated-salvage.md) | fixed | `RepeatedSalvageTest` | a larger header |
| maintenance 4 | [repeated-salvage](bug-repeated-salvage.md) | fixed | `RepeatedSalvageTest` | a larger header |
| maintenance 5 | [adoption-trusts-stores](bug-adoption-trusts-stores.md) | fixed | `RandomSalvageTest` | one read of each adopted store |
| maintenance 6 | [ca-replacement-keeps-old-ca](bug-ca-replacement-keeps-old-ca.md) | fixed | `test_ca_replacement_continues_after_a_restore` | none |
| maintenance 7 | [salvage-ignores-backup-directory](bug-salvage-ignores-backup-directory.md) | fixed | `SalvageBackupTest` | one more pass over each file |
| maintenance 8 | [layout-change-waits-for-minority](bug-layout-change-waits-for-minority.md) | fixed | `NodeAvailabilityTest` | 10 s beside a cut-off node |
| maintenance 9 | [layout-change-waits-for-minority](bug-layout-change-waits-for-minority.md) | fixed | `NodeAvailabilityTest` | 10 s beside a cut-off node |
| maintenance 10 | [adoption-trusts-stores](bug-adoption-trusts-stores.md) | fixed | `RepeatedSalvageTest.rebuildsStoreWithDamagedFile` | one read of each adopted store |
| maintenance 11 | [damaged-zone-refuses-airborne-flight](bug-damaged-zone-refuses-airborne-flight.md) | fixed | `SalvageTest.airborneFlightReleasesAirspaceAndLeavesFreezeInDamagedZone` | one `latest` read |
| maintenance 12 = public 6 | [hourly-backup-cannot-continue](bug-hourly-backup-cannot-continue.md) | fixed | `test_backup_script_starts_a_new_chain_and_still_keeps_four_weeks` | a failure can cause a full backup |
| maintenance 13 | [commands-erase-directory-edits](bug-commands-erase-directory-edits.md) | fixed | `test_layout_maintenance.py` | a command waits for another's edit |
| maintenance 14 | [ca-replacement-omits-new-nodes](bug-ca-replacement-omits-new-nodes.md) | fixed | `test_ca_replacement_includes_the_new_node_of_an_interrupted_layout_change` | none |
| maintenance 15 | [token-from-cut-off-node-is-revoked](bug-token-from-cut-off-node-is-revoked.md) | fixed | `test_token_follows_a_revocation_that_a_cut_off_node_has_missed` | one round trip; 4 s without a majority |
| maintenance 16 | [cluster-status-keeps-old-ca](bug-cluster-status-keeps-old-ca.md) | fixed | `test_ca_is_replaced_without_a_refused_plan` | one file read for each collection |
| leads 1 | [salvage-revives-lost-plans](bug-salvage-revives-lost-plans.md) | fixed | `SalvageBackupTest.readsBackupOfPredecessorOnlyUpToTheRestore` | none |
| leads 2 | [manifest-damage-erases-store](bug-manifest-damage-erases-store.md), [salvage-ignores-blocks-beyond-checkpoint](bug-salvage-ignores-blocks-beyond-checkpoint.md) | fixed | `ManifestDamageTest` | two syncs for each checkpoint, and up to 10 ms at a start |
| leads 3 | [salvage-trusts-garbage-in-log](bug-salvage-trusts-garbage-in-log.md) | partly fixed; the rest has no fix | `test_salvage_notices_a_disk_that_has_dropped_its_last_writes` | one load for each written block |
| leads 4 | [gossiped-files-lack-checksums](bug-gossiped-files-lack-checksums.md) | fixed | `GossipedValueTest` | none stated |
| leads 5 | [sync-restores-revoked-permit](bug-sync-restores-revoked-permit.md) | fixed | `ZoneIdentityClusterTest.concurrentRevocationHoldsInTheAddedArea` | holders are bound between two plans |
| leads 6 | [permit-moves-to-another-zone](bug-permit-moves-to-another-zone.md) | fixed | `ZoneIdentityClusterTest.permitsFollowOnlyTheirZone` | the first sync replaces numbered closures |
| leads 7 | [salvage-limits-replaced-plans](bug-salvage-limits-replaced-plans.md) | fixed | `SalvageBackupTest.protectsMoreReplacedPlansThanOneChangeHolds` | 24 bytes for each id |
| leads 8 | [revoked-key-files-plans-under-slow-disks](bug-revoked-key-files-plans-under-slow-disks.md) | fixed | `ProposalRetryTest.waitsForUndecidedRevocationOfKeysAsLongAsSlowDisksCanTake` | new plans wait for a revocation, up to 22 s |
| leads 9 | [emergency-prolongs-exit](bug-emergency-prolongs-exit.md) | fixed | `AirborneFlightTest.exitCannotBeProlonged` | an emergency must repeat its exit |
| leads 10 | [founder-crash-hides-loss](bug-founder-crash-hides-loss.md) | fixed | `RestoredStartTest` | about 1 s at a first start; not measured |
| leads 11 | [backup-without-start-position](bug-backup-without-start-position.md) | fixed | `SalvageBackupTest.extendsLossToFirstPlanIfNoNodeHasStartPosition` | one more pass, only without the file |
| leads 12 | [listing-resumes-past-lost-plans](bug-listing-resumes-past-lost-plans.md) | fixed | `SalvageTest.successorServesKeptPlansAndGuardsDamagedZones` | a bare position gets `history_lost` |
| leads 13 | [silent-peers-count-as-corruption](bug-silent-peers-count-as-corruption.md) | fixed | `PeerPlanFetcherTest` | none stated |
| leads 14 | [silent-peers-count-as-corruption](bug-silent-peers-count-as-corruption.md), [evaluation-waits-for-block-repair](bug-evaluation-waits-for-block-repair.md) | partly fixed | `test_partition_decides_other_plans_while_an_evaluation_needs_a_damaged_block` | not measured |
| leads 15 | [store-repair-fills-disk](bug-store-repair-fills-disk.md) | fixed | `SetAsideBlocksTest` | none stated |
| leads 16 | [merge-counts-twice-against-reserve](bug-merge-counts-twice-against-reserve.md) | fixed | `DiskSpaceTest.outputOfRunningMergeCountsOnce` | none stated |
| clients 1 | [late-sync-cancels-newer-closure](bug-late-sync-cancels-newer-closure.md) | fixed | `ZoneIdentityClusterTest.lateCopyUndoesNothingOfALaterSync` | Python reads the time first |
| clients 3 = history 3 | [request-never-expires](bug-request-never-expires.md) | fixed | `test_late_requests.py` | an attempt ends after 45 s; CPU time within the noise |
| clients 4 = public 3 | [sync-judges-files-separately](bug-sync-judges-files-separately.md) | fixed | `ZoneImporterTest` | the zones of all files are in memory at once |
| clients 5 | [preemption-mistakes-other-aircraft](bug-preemption-mistakes-other-aircraft.md) | fixed | `PreemptionClusterTest.booksEmergenciesThatDifferOnlyInAircraft` | none |
| clients 6 | [python-takes-time-of-recovering-node](bug-python-takes-time-of-recovering-node.md) | fixed | `test_client_faults.py` | none |
| clients 7 | [client-feeds-lose-events](bug-client-feeds-lose-events.md) | fixed | `ClientOutcomeTest.deliversReopeningThatRepeatsEarlyClosure` | none |
| clients 8 | [client-reports-saved-plan-as-refused](bug-client-reports-saved-plan-as-refused.md) | fixed | `test_client_faults.py` | none |
| clients 9 = history 4 | [write-is-refused-after-saving](bug-write-is-refused-after-saving.md) | fixed | `WriteAttemptTest` | none stated |
| clients 10 | [client-reports-saved-plan-as-refused](bug-client-reports-saved-plan-as-refused.md) | fixed | `test_client_faults.py` | none |
| clients 11 = public 8 | [timeout-does-not-bound-call](bug-timeout-does-not-bound-call.md) | fixed | `test_client_faults.py` | up to 0.2 ms for each Python call |
| clients 12 | [client-reports-saved-plan-as-refused](bug-client-reports-saved-plan-as-refused.md) | fixed | `test_client_faults.py` | none |
| clients 13 | [resumed-feed-omits-reopening](bug-resumed-feed-omits-reopening.md) | fixed | `FeedOutageTest.replaysClosureAndReopeningOfFlightThatWasReplacedSince` | a replay reads the stores for each closure |
| clients 14 | [constraints-scope-sees-flights-in-feed](bug-constraints-scope-sees-flights-in-feed.md) | fixed | `FeedOutageTest.namesNoFlightToScopeConstraints` | one more decoding of each replaced plan |
| history 1 | [clearance-by-disputed-time](bug-clearance-by-disputed-time.md) | fixed | `TakeOffTest.judgesNoTakeOffByDisputedTime` | no clearance while the time is disputed |
| history 5 | [paused-closure-closes-reopened-area](bug-paused-closure-closes-reopened-area.md) | fixed | `ClosureFilingTest.requestThatPausesAfterItsReadDoesNotCloseAReopenedArea` | a reopening waits for the lease |
| history 6 | [replayed-feed-omits-archived-withdrawal](bug-replayed-feed-omits-archived-withdrawal.md) | fixed | `test_resumed_feeds_equal_the_model_across_an_archive_a_layout_change_and_a_shard_outage` | more copies of a withdrawal |
| history 7 | [early-closure-names-cancelled-flight](bug-early-closure-names-cancelled-flight.md) | fixed | `PartialReadScheduleTest.omitsCancelledAmendmentFromUnorderedAreaWhileItsShardIsDown` | one more decoding in an area's listing |
| flights 1 = clients 2 = public 1 | [permit-moves-to-another-zone](bug-permit-moves-to-another-zone.md) | fixed | `ZoneIdentityClusterTest.permitsFollowOnlyTheirZone` | the first sync replaces numbered closures |
| flights 2 = public 2 | [sync-judges-files-separately](bug-sync-judges-files-separately.md) | fixed | `ZoneSyncClusterTest.invalidFileKeepsNoOtherZoneOpenAndReopensNothing` | the zones of all files are in memory at once |
| flights 3 | [late-shift-frees-later-leg](bug-late-shift-frees-later-leg.md) | fixed | `StatedProgressTest.changeCannotFollowClearanceOfLaterLeg` | a change at a leg's clearance time gets 400 |
| flights 4 | [zone-loses-permits-between-activations](bug-zone-loses-permits-between-activations.md) | fixed | `ZoneIdentityClusterTest.nextActivationKeepsThePermitsOfTheEndedOne` | none |
| flights 5 | [cancel-lifts-separate-closure](bug-cancel-lifts-separate-closure.md) | fixed | `RepeatedClosureClusterTest.cancellationKeepsClosureWithOtherPermits` | none |
| flights 6 = history 2 | [closure-misjudges-as-of-after-downtime](bug-closure-misjudges-as-of-after-downtime.md) | fixed | `ClosureFilingTest.onlyAReopeningThatWasFiledAfterAsOfStopsTheRequest` | none |
| flights 7 | [repeated-closure-leaves-second-freeze](bug-repeated-closure-leaves-second-freeze.md) | fixed | `RepeatedClosureClusterTest.delayedExtensionKeepsTheCurrentPermits` | a closure inside an equal one is that closure |
| flights 8 | [stray-over-passed-route](bug-stray-over-passed-route.md) | fixed | `AirborneFlightTest.contingencyMayLieOnVersionThatWasFlownInTheLastHour` | one read for each recent version |
| flights 9 | [batch-excludes-flight-that-fits](bug-batch-excludes-flight-that-fits.md) | fixed | `DelayedFilingTest.batchUnderCapsLeavesNoShorterDelay` | 200 orders take 0.1 to 0.2 s longer |
| flights 10 | [delay-skips-free-slots](bug-delay-skips-free-slots.md) | fixed | `DelayedFilingTest.excludedLastDelayHidesNoEarlierOne` | none in the usual case |
| flights 11 | [repeated-closure-leaves-second-freeze](bug-repeated-closure-leaves-second-freeze.md) | fixed | `RepeatedClosureClusterTest.repetitionWithOtherBoundsLeavesOneFreeze` | a closure inside an equal one is that closure |
| flights 12 | [cancel-misses-extension](bug-cancel-misses-extension.md) | fixed | `RepeatedClosureClusterTest.firstIdNamesExtensionOfScheduledClosure` | none |
| limits 1 | [large-dry-runs-exhaust-heap](bug-large-dry-runs-exhaust-heap.md) | fixed | `ExpansionLimitTest` | about 17 largest closures for each operator |
| limits 2 | [full-hub-exclusions-get-no-answer](bug-full-hub-exclusions-get-no-answer.md) | fixed | `CoordinatorTest.readsEachMemberOfRepeatedLargeCoreOnce` | about 10 MB for each worker |
| limits 3 | [request-never-expires](bug-request-never-expires.md) | fixed | `test_late_requests.py` | an attempt ends after 45 s; CPU time within the noise |
| limits 4 | [busy-zone-cannot-be-closed](bug-busy-zone-cannot-be-closed.md) | fixed | `ClosureFilingTest.readsNoFlightsOfTheArea` | none stated |
| limits 5 | [pending-plans-refuse-independent-ones](bug-pending-plans-refuse-independent-ones.md) | fixed | `LimitScheduleTest.decidesIndependentPlanBesideManySmallPendingOnes` | dry runs at the limit, and up to 96 MiB more |
| limits 6 | [urgent-requests-wait-behind-bookings](bug-urgent-requests-wait-behind-bookings.md) | fixed | `UrgentRequestTest` | fewer requests count as urgent |
| limits 7 | [large-caps-refuse-small-operator](bug-large-caps-refuse-small-operator.md) | fixed | `AdmissionPolicyTest.startsSmallOperatorAtOnceBesideOperatorsWithLargePlans` | such caps run one at a time |
| limits 8 | [refusing-large-plans-stalls-node](bug-refusing-large-plans-stalls-node.md) | fixed | `ManyConstraintsTest.scatteredFlightUnderManyCapsIsSuspendedWithinPeriod` | one more copy of a paused footprint |
| limits 9 | [large-plan-costs-majority](bug-large-plan-costs-majority.md) | partly fixed | `LargePayloadTest.losesMajorityForPayloadThatIsNotStaged` | up to three round trips for a large plan |
| limits 10 | [many-amendments-count-as-start](bug-many-amendments-count-as-start.md) | fixed | `AirborneFlightTest.flightWithManyEarlierVersionsHasNotStarted` | one read for each earlier version |
| the collapse at the limits | [overloaded-shard-collapses](bug-overloaded-shard-collapses.md) | partly fixed | `OverloadedShardTest.leavesOutcomesUnknownAfterSuddenFiftyfoldLossOfCpuTime` | a 429 can take 1 s instead of 10 ms |
| core 1 | [restart-indexes-ended-slots](bug-restart-indexes-ended-slots.md) | fixed | `RetentionTest.loadOmitsEndedPeriodsOfLivePlans` | one comparison for each loaded entry |
| core 2 | [slewed-clock-counts-as-congestion](bug-slewed-clock-counts-as-congestion.md) | fixed | `LinkTest.takesNoSlewedClockForCongestion` | none stated |
| core 3 | [stalls-prevent-absence](bug-stalls-prevent-absence.md) | fixed | `ResumptionTest.resumesAfterRepeatedStallsBesideSilentMember` | none stated |
| core 4 | [sigterm-leaves-without-proxies](bug-sigterm-leaves-without-proxies.md) | fixed | `test_node_rejoins_after_sigterm_on_a_slow_disk_and_a_reboot` | a longer shutdown on a slow disk |
| core 5 | [gossiped-files-lack-checksums](bug-gossiped-files-lack-checksums.md) | fixed | `GossipedValueTest` | none stated |
| core 6 = public 7 | [bad-sector-causes-endless-restarts](bug-bad-sector-causes-endless-restarts.md) | fixed | `test_node_with_an_unreadable_file_recovers_from_its_peers` | a lookup takes 5 to 7 µs instead of 3 to 4 |
| core 7 | [manifest-damage-erases-store](bug-manifest-damage-erases-store.md), [stalled-load-goes-unnoticed](bug-stalled-load-goes-unnoticed.md) | fixed | `ManifestDamageTest` | two syncs for each checkpoint, and up to 10 ms at a start |
| core 8 | [damaged-small-file-prevents-start](bug-damaged-small-file-prevents-start.md) | fixed | `DataDirectoryTest.opensWithAnyFlippedBitInIdentity` | none stated |
| core 9 | [silent-peers-count-as-corruption](bug-silent-peers-count-as-corruption.md) | fixed | `BlockRepairTest.scrubReportsRunAboveRepairLimitAsCorruption` | none stated |
| core 10 | [standing-constraint-keeps-image](bug-standing-constraint-keeps-image.md) | fixed | `IndexImageTest.deletesFileOfEndedPlansBesideLastingOne` | none stated |
| public 4 | [large-http2-answer-stalls](bug-large-http2-answer-stalls.md) | fixed | `test_large_responses.py` | one test of an empty set for each batch |
| public 5 | [attest-refuses-behind-proxy](bug-attest-refuses-behind-proxy.md) | fixed | `ProcessProbeTest` | a refusal takes 30 s instead of 2 |
| public 9 | [python-client-in-several-processes](bug-python-client-in-several-processes.md) | fixed | `test_errors_can_be_pickled` | none |
| public 10 | [blocked-udp-under-reported](bug-blocked-udp-under-reported.md) | fixed | `DatagramTransportTest.reportsBlockedUdpBesideIdleConnection` | none stated |
| public 11 | [wildcard-listener-source-address](bug-wildcard-listener-source-address.md) | fixed | `DatagramTransportTest.repliesFromTheSecondaryAddressOfWildcardListener` | none stated |
| public: forked clients | [python-client-in-several-processes](bug-python-client-in-several-processes.md) | fixed | `test_forked_process_opens_its_own_connection` | none |
| console 1 | [console-shows-partial-reads-as-whole](bug-console-shows-partial-reads-as-whole.md) | fixed | `ConsoleClosureTest.hatchesTheAreaThatWasNotRead` | more reads by the console |
| console 2 | [console-shows-partial-reads-as-whole](bug-console-shows-partial-reads-as-whole.md) | fixed | `ConsoleClosureTest.findsTheEndOfFreezesBeyondTheLastBookableDay` | more reads by the console |
| console 3 | [console-shows-partial-reads-as-whole](bug-console-shows-partial-reads-as-whole.md) | fixed | `ConsoleMessageTest.showsThatACancellationHoldsNoAirspace` | more reads by the console |
| console 4 | [console-shows-partial-reads-as-whole](bug-console-shows-partial-reads-as-whole.md) | fixed | `ConsoleClosureTest.explainsThatAPassedTakeOffBindsOnlyAnAircraftOnTheGround` | more reads by the console |
| console 5 | [console-shows-partial-reads-as-whole](bug-console-shows-partial-reads-as-whole.md) | fixed | `ConsoleMessageTest.findsAnOperatorByAPartOfItsName` | more reads by the console |
| console 6 | [console-shows-partial-reads-as-whole](bug-console-shows-partial-reads-as-whole.md) | fixed | `ConsoleMessageTest.listsTheActiveOneOfManyVersionsFirst` | more reads by the console |
| console 7 | [console-shows-partial-reads-as-whole](bug-console-shows-partial-reads-as-whole.md) | fixed | `ConsoleClosureTest.listsEveryPageOfTheFlightsInsideAClosure` | more reads by the console |
| console 8 | [console-shows-partial-reads-as-whole](bug-console-shows-partial-reads-as-whole.md) | fixed | `ConsoleMessageTest.listsAReviewBeyondTheFirstPageOfTheQueue` | more reads by the console |
| console 9 | [console-shows-partial-reads-as-whole](bug-console-shows-partial-reads-as-whole.md) | fixed | `ConsoleClosureTest.saysThatAPastSlotLacksCancelledClosures` | more reads by the console |
| console 10 | [console-shows-partial-reads-as-whole](bug-console-shows-partial-reads-as-whole.md) | fixed | `ConsoleMessageTest.namesTheFlightThatBlocksARevisionOnlyForTheAuthority` | more reads by the console |
| console 11 | [console-shows-partial-reads-as-whole](bug-console-shows-partial-reads-as-whole.md) | fixed | `ConsoleMessageTest.countsRefusedPlansSeparatelyInTheSummary` | more reads by the console |
| console 12 | [console-shows-partial-reads-as-whole](bug-console-shows-partial-reads-as-whole.md) | fixed | `ConsoleMessageTest.restoresSearchAfterTokenExpiryOnlyForItsUser` | more reads by the console |
| console 13 | [repeated-closure-leaves-second-freeze](bug-repeated-closure-leaves-second-freeze.md) | fixed | `ConsoleClosureTest.keepsThePermitOfARepeatedClosureAndReopensAllOfIt` | a closure inside an equal one is that closure |
| console 14 | [repeated-closure-leaves-second-freeze](bug-repeated-closure-leaves-second-freeze.md) | fixed | `ConsoleClosureTest.keepsThePermitOfARepeatedClosureAndReopensAllOfIt` | a closure inside an equal one is that closure |
| L2 | [busy-shard-refuses-closures](bug-busy-shard-refuses-closures.md) | fixed | `OverloadedShardTest.decidesCancellationsOfShardThatItsOwnFlightsOverload` | a refused plan is decoded first |
| L11 | [bad-sector-causes-endless-restarts](bug-bad-sector-causes-endless-restarts.md) | fixed | `DiskPlanStoreTest.checkpointsAccumulateNoMappingsOfDescriptors` | a lookup takes 5 to 7 µs instead of 3 to 4 |
| **K entries** | | | | |
| K1 | [salvage-trusts-garbage-in-log](bug-salvage-trusts-garbage-in-log.md) | partly fixed; the rest has no fix | `test_salvage_notices_a_disk_that_has_dropped_its_last_writes` | one load for each written block |
| K2 | [forced-recoveries-share-an-epoch](bug-forced-recoveries-share-an-epoch.md) | partly fixed; no fix exists once 0.4.0 has run | `ForcedRecoveryGuardTest` | such a disk waits for a majority's answers |
| K3 | [founder-crash-hides-loss](bug-founder-crash-hides-loss.md), [restore-with-slow-clock](bug-restore-with-slow-clock.md) | partly fixed; open if the founder fails at once and for good | `RestoredStartTest.passesOnShortRangeWhileTheFounderStaysDown` | about 1 s at a first start; not measured |
| K4 | [backup-without-start-position](bug-backup-without-start-position.md) | fixed | `SalvageBackupTest.extendsLossToFirstPlanIfNoNodeHasStartPosition` | one more pass, only without the file |
| K5 | [replayed-feed-omits-archived-withdrawal](bug-replayed-feed-omits-archived-withdrawal.md) | fixed | `test_resumed_feeds_equal_the_model_across_an_archive_a_layout_change_and_a_shard_outage` | more copies of a withdrawal |
| K6 | [emergency-prolongs-exit](bug-emergency-prolongs-exit.md) | fixed | `AirborneFlightTest.exitCannotBeProlonged` | an emergency must repeat its exit |
| K7 | [listing-resumes-past-lost-plans](bug-listing-resumes-past-lost-plans.md) | fixed | `SalvageTest.successorServesKeptPlansAndGuardsDamagedZones` | a bare position gets `history_lost` |
| K8 | [emergency-omits-unread-closures](bug-emergency-omits-unread-closures.md) | partly fixed; the rest has no fix | `GrpcApiTest.separatesUnreadClosuresFromNone` | none stated |
| K9 | [paused-closure-closes-reopened-area](bug-paused-closure-closes-reopened-area.md), [slow-closure-closes-reopened-area](bug-slow-closure-closes-reopened-area.md) | partly fixed; the resend within 2 s has no fix | `ClosureFilingTest.reopeningListsAFreezeThatArrivesAtTheEndOfTheLongestLease` | a reopening waits until the closure is 5 s old |
| K10 | [early-closure-names-cancelled-flight](bug-early-closure-names-cancelled-flight.md) | fixed | `PartialReadScheduleTest.omitsCancelledAmendmentFromUnorderedAreaWhileItsShardIsDown` | one more decoding in an area's listing |
| K11 | [data-of-0-2-0-needs-upgrade-steps](bug-data-of-0-2-0-needs-upgrade-steps.md) | partly fixed; an archived plan has no fix, and a successor can book twice | `test_upgrades.py` | one lookup for a loud flight |
| K12 | [import-ignores-unknown-attribute](bug-import-ignores-unknown-attribute.md) | partly fixed; the rest has no fix | `AttributeCheckTest.ignoresHoldInUnknownLanguage` | none stated |
| K13 | [local-read-needs-home-of-core](bug-local-read-needs-home-of-core.md) | partly fixed | `test_local_read_of_an_excluded_plan_does_not_need_the_shard_that_excluded_it` | one lookup in every partition |
| K14 | [silent-peers-count-as-corruption](bug-silent-peers-count-as-corruption.md) | fixed | `PeerPlanFetcherTest` | none stated |
| K15 | [unreproduced-reports](bug-unreproduced-reports.md) | not reproduced | none | no fix |
| K16 | [salvage-stops-without-change-or-archive](bug-salvage-stops-without-change-or-archive.md) | fixed | `SalvageBackupTest` | one more pass with `--lost-archive` |
| K17 | [solver-null-pointer](bug-solver-null-pointer.md) | not reproduced | none | no fix |
| K18 | [empty-node-accepts-revoked-key](bug-empty-node-accepts-revoked-key.md) | partly fixed; the rest has no fix | `test_isolated_empty_node_refuses_a_revoked_key` | up to 2 s for a control call |
| K19 | [revoked-key-files-plans-under-slow-disks](bug-revoked-key-files-plans-under-slow-disks.md) | fixed | `ProposalRetryTest.waitsForUndecidedRevocationOfKeysAsLongAsSlowDisksCanTake` | new plans wait for a revocation, up to 22 s |
| K20 | [returning-node-misses-suspension](bug-returning-node-misses-suspension.md) | partly fixed; no backup has a provisional suspension | `test_node_learns_a_provisional_suspension_when_it_returns` | the first plans after a return wait for one query |
| K21 | [one-operator-takes-shard-credits](bug-one-operator-takes-shard-credits.md), [urgent-requests-wait-behind-bookings](bug-urgent-requests-wait-behind-bookings.md) | fixed | `OverloadedShardTest.decidesAllPlansOfSmallOperator` | a hash and a lookup while plans wait |
| K22 | [closure-id-reveals-permits](bug-closure-id-reveals-permits.md) | open | `test_id_of_a_closure_confirms_no_guess_of_its_permits` | no fix |
| K23 | [majority-waits-for-attestation](bug-majority-waits-for-attestation.md) | partly fixed; each remaining wait has two histories that look the same | `test_connected_majority_decides_without_operator` | a flag, 16 bytes and ten writes to a tmpfs a second |
| K24 | [overloaded-shard-collapses](bug-overloaded-shard-collapses.md) | partly fixed | `OverloadedShardTest.leavesOutcomesUnknownAfterSuddenFiftyfoldLossOfCpuTime` | a 429 can take 1 s instead of 10 ms |
| K25 | [overloaded-shard-collapses](bug-overloaded-shard-collapses.md) | partly fixed | `OverloadedShardTest.leavesOutcomesUnknownAfterSuddenFiftyfoldLossOfCpuTime` | a 429 can take 1 s instead of 10 ms |
| K26 | [retries-keep-requests-in-sockets](bug-retries-keep-requests-in-sockets.md) | partly fixed | `SaturatedApiTest.leavesRequestsInSocketsIfRefusedRequestsReturn` | a surge decides 10 to 30% fewer plans, and half as many in the model |
| K27 | [starved-nodes-refuse](bug-starved-nodes-refuse.md) | not reproduced | none | no fix |
| K28 | [starved-nodes-refuse](bug-starved-nodes-refuse.md), [five-silent-regions-delay-the-rest](bug-five-silent-regions-delay-the-rest.md) | partly fixed | `OverloadedShardTest.answers503AtSlowestNodeWhileAllLackCpuTime` | none in three pairs of runs; one earlier pair was worse |
| K29 | [shard-outage-stops-healthy-shards](bug-shard-outage-stops-healthy-shards.md) | open | `test_healthy_shard_decides_when_the_other_fails_in_the_second_after_a_handover` | no fix |
| K30 | [unused-disk-needs-attestation](bug-unused-disk-needs-attestation.md) | partly fixed | `UnusedDiskTest.waitsIfWitnessHasAnsweredEarlierIncarnation` | four bytes in a frame |
| K31 | [rejoin-over-full-links](bug-rejoin-over-full-links.md) | partly fixed | `BulkPacerTest.fillsQueueOfLinkWithLittleSpareCapacity` | a simulated rejoin takes 19 s instead of 14 |
| K32 | [bandwidth-drop-stops-verdicts](bug-bandwidth-drop-stops-verdicts.md) | partly fixed | `NarrowLinkTest.lagsBeyondTheLimitWhenCapacityFallsToOneFifth` | none stated; no gain shown on real nodes |
| K33 | [recovering-node-api](bug-recovering-node-api.md) | fixed | `RejoinMonitorTest` | beside silent peers, ports open after 20 s instead of 5 |
| K34 | [client-overloads-configured-node](bug-client-overloads-configured-node.md) | fixed | `ClientOutcomeTest` | up to 5 s after a failed probe |
| K35 | [slow-disks-delay-failover](bug-slow-disks-delay-failover.md) | open | `SlowDiskScheduleTest.takesOverThreeSyncsForVerdictAfterSlowNodeFails` | no fix |
| K36 | [clock-lead-refuses-flights](bug-clock-lead-refuses-flights.md) | open | `ClockScheduleTest.refusesImminentFlightInOtherShardAfterClocksOfOneShardWereAhead` | no fix |
| K37 | [pending-plans-refuse-independent-ones](bug-pending-plans-refuse-independent-ones.md), [block-repair](block-repair.md) | partly fixed; a feed and a repair still wait | `LimitScheduleTest.decidesIndependentPlanBesideManySmallPendingOnes` | dry runs at the limit, and up to 96 MiB more |
| K38 | [memory-limits-refuse-early](bug-memory-limits-refuse-early.md) | open | `ChangeBudgetTest.refusesChangeOfSameCellsAfterSupersededOnes` | no fix |
| K39 | [finalization-withholds-refusal](bug-finalization-withholds-refusal.md) | fixed | `WriteAttemptTest.withholdsOnlyRefusalThatConcurrentFinalizationCanReverse` | none stated |
| K40 | [partitions-replace-balanced-map](bug-partitions-replace-balanced-map.md) | partly fixed | `test_new_shard_map_has_the_traffic_of_a_stopped_node` | none stated |
| K41 | [speed-results](speed-results.md) | open; the targets are missed | none | no fix |
| K42 | [separate-machines](separate-machines.md) | open; at most 384 machines ran | none | no fix |
| K43 | [sigterm-cuts-slow-requests](bug-sigterm-cuts-slow-requests.md) | open | none | no fix |
| K44 | [scrub-omits-indexes-and-log](bug-scrub-omits-indexes-and-log.md) | fixed | `ScrubTest` | up to 2 MiB/s of reads; latency not measured |
| K45 | [permit-moves-to-another-zone](bug-permit-moves-to-another-zone.md), [delayed-flight-books-twice](bug-delayed-flight-books-twice.md), [unaligned-plan-exceeds-triple-limit](bug-unaligned-plan-exceeds-triple-limit.md) | partly fixed; the delay and the shift are by design | `ZoneIdentityClusterTest.permitsFollowOnlyTheirZone` | the first sync replaces numbered closures |
| K46 | [console-shows-partial-reads-as-whole](bug-console-shows-partial-reads-as-whole.md), [status-omits-stalling-node](bug-status-omits-stalling-node.md) | partly fixed | `ConsoleMessageTest.restoresTheFocusAfterBack` | none stated |
| K47 | [manual-contradictions](manual-contradictions.md) | partly fixed; no container or pod has run | none | none stated |
| K48 | [early-export-loses-plans](bug-early-export-loses-plans.md) | fixed | `EarlyExportTest` | listings must be exported again |
| K49 | [unreproduced-reports](bug-unreproduced-reports.md) | not reproduced | none | no fix |
| K50 | [unreproduced-reports](bug-unreproduced-reports.md) | not reproduced | none | no fix |
| K51 | [unreproduced-reports](bug-unreproduced-reports.md) | not reproduced; its exception had been fixed | `PeerTransportTest.ignoresConnectionThatClosesWhileItMovesBetweenThreads` | no fix |
| K52 | [unreproduced-reports](bug-unreproduced-reports.md) | partly fixed; four of the eight seeds are traced to fixed causes | `PositionLeadScheduleTest` | none stated |
| K53 | [unreproduced-reports](bug-unreproduced-reports.md) | not reproduced | none | no fix |
| K54 | [move-leaves-outcomes-unknown](bug-move-leaves-outcomes-unknown.md) | open | none | no fix |
| K55 | [returning-node-misses-suspension](bug-returning-node-misses-suspension.md) | partly fixed; the check still permits 403 for 12 s | `test_node_learns_a_provisional_suspension_when_it_returns` | the first plans after a return wait for one query |
| K56 | [needless-attestations](needless-attestations.md) | partly fixed; 9.4% of the seeds attest, and were 13.9% | `ProgressCheckerTest` | as K23 |
| K57 | [latest-plan-read-during-handover](bug-latest-plan-read-during-handover.md) | fixed; the simulator has no scripted case | `CurrentResponsesTest.keepsLatestConsistencyForPlanThatIsNotStored` | a second round trip for an absent plan |
| K58 | [needless-attestations](needless-attestations.md), [slow-disks-delay-failover](bug-slow-disks-delay-failover.md), [clock-lead-refuses-flights](bug-clock-lead-refuses-flights.md) | partly fixed; `confirm-time` only after a reboot | `test_attested_majority_serves_while_one_of_its_clocks_is_ahead` | as K23 |
| K59 | [starved-nodes-refuse](bug-starved-nodes-refuse.md), [retries-keep-requests-in-sockets](bug-retries-keep-requests-in-sockets.md) | partly fixed; a surge with retries is expected to fail | `ShareControllerTest`, `AcknowledgementScheduleTest`, `SaturatedApiTest` | as K26 |
| K60 | [rejoin-over-full-links](bug-rejoin-over-full-links.md) | fixed | `NarrowLinkTest` | a simulated rejoin takes 19 s instead of 14 |
| K61 | [retried-setup-hides-hung-start](bug-retried-setup-hides-hung-start.md) | fixed | `test_load_spreading.py` | none stated |
| K62 | [checker-review](checker-review.md) | fixed; already in 0.4.0 | `LaggingNodeTest`, `LayoutFaultClusterTest`, `RandomSalvageTest` | none stated |
| K63 | [retried-setup-hides-hung-start](bug-retried-setup-hides-hung-start.md) | fixed | none | none stated |
| K64 | [fault-runs](fault-runs.md), [promise-check](promise-check.md) | partly fixed; the upgrade runs from the real release | `test_rolling_upgrade.py` | none stated |
| K65 | [recreated-machines-start-second-history](bug-recreated-machines-start-second-history.md) | no fix possible | `test_machines_that_are_all_recreated_within_an_hour_do_not_serve` | no fix |
| K66 | [needless-attestations](needless-attestations.md) | no fix possible; the command is needed less often | `AmbiguousHistoryTest` | no fix |
| K67 | [majority-waits-for-attestation](bug-majority-waits-for-attestation.md) | partly fixed; each remaining wait has two histories that look the same | `AmbiguousHistoryTest` | a flag, 16 bytes and ten writes to a tmpfs a second |
| K68 | [shard-outage-stops-healthy-shards](bug-shard-outage-stops-healthy-shards.md) | open; the handover's outcome has no fix | `test_healthy_shard_decides_when_the_other_fails_in_the_second_after_a_handover` | no fix |
| K69 | [salvage](salvage.md) | no fix possible | `SalvageShardTest` | no fix |
| K70 | [long-delay-frees-airborne-route](bug-long-delay-frees-airborne-route.md) | no fix possible | `AirborneFlightTest.delayAboveTimeFlownReservesNothingUntilNewTakeOff` | no fix |
| K71 | [token-of-fast-clock-survives-revocation](bug-token-of-fast-clock-survives-revocation.md) | no fix possible; storing the seen tokens was not built | `test_revocation_covers_an_unused_token_of_an_outside_issuer_with_a_fast_clock` | no fix |
| K72 | [acknowledgement-waits-for-watermark](bug-acknowledgement-waits-for-watermark.md) | open | none | no fix |
| K73 | [feed-repeats-events](bug-feed-repeats-events.md) | no fix possible | `FeedOutageTest.repeatsEarlyWithdrawalWithItsKeyOnNewConnection` | no fix |
| K74 | [wrong-clocks-refuse-valid-requests](bug-wrong-clocks-refuse-valid-requests.md) | no fix possible | none | no fix |
| **Later finds** | | | | |
| a lead: `--lost-archive` | [salvage-leaves-gap-in-archive](bug-salvage-leaves-gap-in-archive.md) | fixed | `BackupChainTest` | none stated |
| a lead: `reshard` | [maintenance-leads](bug-maintenance-leads.md) | fixed | `test_reshard_keeps_a_provisional_suspension` | none stated |
| a lead: a failed `--adopt` | [maintenance-leads](bug-maintenance-leads.md) | fixed | `SalvageBackupTest.ignoresPlaceholderThatFailedAdoptionHasLeftInTheStores` | none stated |
| a lead: a flight's early versions | [salvage-breaks-version-chain](bug-salvage-breaks-version-chain.md) | fixed | `test_first_version_names_the_current_one_although_those_between_are_lost` | none stated |
| a lead: a plain resend after a salvage | [delayed-flight-books-twice-after-salvage](bug-delayed-flight-books-twice-after-salvage.md) | fixed | `test_resend_of_a_lost_delayed_flight_books_nothing_beside_its_kept_amendment` | 120 hashes for such a resend |
| a lead: an archive's stubs | [maintenance-leads](bug-maintenance-leads.md) | fixed | `RepeatedArchiveTest.nodesFreeTheSpaceOfEachFileBeforeTheNextStarts` | at most 5 million plans in a file |
| a lead: logs after a rollback | [maintenance-leads](bug-maintenance-leads.md) | no fix possible | none | no fix |
| fixes 1 | [earlier-process-helps-empty-disk](bug-earlier-process-helps-empty-disk.md) | partly fixed; see v8 core 1 and 2 | `MachineTest` | four more waits in even groups |
| the salvage sweeps | [salvage-sources](salvage-sources.md) | fixed | `MaintenanceChainTest`, `RandomSalvageTest` | none stated |
| v5 airspace 1 | [zone-matching-regressions](bug-zone-matching-regressions.md) | fixed | `ZoneIdentityClusterTest.renumberedRowsCountAsMissing` | more comparisons of changed zones |
| v5 airspace 2 | [zone-matching-regressions](bug-zone-matching-regressions.md) | fixed | none | more comparisons of changed zones |
| v5 airspace 3 | [zone-matching-regressions](bug-zone-matching-regressions.md) | fixed | `ZoneIdentityClusterTest` | more comparisons of changed zones |
| v5 airspace 4 | [mixed-cluster-sync-drops-permits](bug-mixed-cluster-sync-drops-permits.md) | fixed | `ZoneIdentityClusterTest.keepsTheReferencesOfTheEarlierReleaseUntilFinalization` | one more request; an unnamed zone can lose its exemptions |
| v5 airspace 5 | [closure-after-reopening-is-dropped](bug-closure-after-reopening-is-dropped.md) | fixed | `FinalRefusalTest.answersChangeOfClosuresOnlyAtItsPosition` | up to 500 ms while a stream leads |
| v5 airspace 6 | [zone-matching-regressions](bug-zone-matching-regressions.md) | fixed | `ZoneIdentityClusterTest` | more comparisons of changed zones |
| v5 airspace 7 | [zone-matching-regressions](bug-zone-matching-regressions.md) | fixed | `ZoneIdentityClusterTest.nextActivationGetsThePermitsOfTheLastOne` | more comparisons of changed zones |
| v5 answers 2 | [replay-scans-zone-for-each-closure](bug-replay-scans-zone-for-each-closure.md) | fixed | `FeedOutageTest.replayScansAZoneOnceForAllClosuresAndOnceForAllReopenings` | none stated |
| v5 clients 1 | [client-hides-restore-loss](bug-client-hides-restore-loss.md) | fixed | `LostSessionTest` | one round trip after an adopted token |
| v5 clients 2 | [client-hides-restore-loss](bug-client-hides-restore-loss.md) | fixed | `LostSessionTest` | one round trip after an adopted token |
| v5 clients 3 | [plain-arguments-are-refused](bug-plain-arguments-are-refused.md) | fixed | `python_client.py` | none |
| v5 clients 4 | [java-client-stalls-healthy-shards](bug-java-client-stalls-healthy-shards.md) | fixed | `ClientOutcomeTest.stalledPlansDelayNeitherOtherShardNorEmergency` | more submissions in flight |
| v5 clients 5 | [client-feeds-lose-events](bug-client-feeds-lose-events.md) | fixed | `ClientOutcomeTest.deliversEventWhoseTransferOutlastsIdleTimeout` | none |
| v5 clients 6 | [client-hides-restore-loss](bug-client-hides-restore-loss.md) | fixed | `LostSessionTest` | one round trip after an adopted token |
| v5 clients 7 | [plain-arguments-are-refused](bug-plain-arguments-are-refused.md) | fixed | `test_closure_of_a_coarser_cell_covers_its_children` | none |
| v5 clients 8 | [java-client-stalls-healthy-shards](bug-java-client-stalls-healthy-shards.md) | fixed | `ClientOutcomeTest.keepsNodeThatAnswersProbesWhenTimeoutEnds` | more submissions in flight |
| v5 operations 1 | [large-http2-answer-stalls](bug-large-http2-answer-stalls.md) | fixed | `test_large_responses.py` | one test of an empty set for each batch |
| v5 operations 2 | [long-configuration-disables-commands](bug-long-configuration-disables-commands.md) | fixed | `test_configuration_history.py` | one refused request at a node of 0.4.0 |
| v5 operations 3 | [suspension-applies-after-resume](bug-suspension-applies-after-resume.md) | fixed | `test_resume_succeeds_only_if_no_earlier_suspension_can_apply` | `resume` can wait 5 s longer |
| v5 operations 4 | [missed-layout-change-fills-disk](bug-missed-layout-change-fills-disk.md) | partly fixed | `test_node_that_missed_a_change_copies_only_with_enough_space_while_another_shard_is_down` | none stated |
| v5 operations 5 | [commands-erase-directory-edits](bug-commands-erase-directory-edits.md) | fixed | `test_layout_maintenance.py` | a command waits for another's edit |
| v5 operations 6 | [overlapping-backup-runs](bug-overlapping-backup-runs.md) | fixed | `test_backup_script_waits_for_a_run_that_has_the_directory` | none stated |
| v5 operations 7 | [commands-erase-directory-edits](bug-commands-erase-directory-edits.md) | fixed | `test_layout_maintenance.py` | a command waits for another's edit |
| v5 operations 8 | [split-refused-below-threshold](bug-split-refused-below-threshold.md) | open | none | only the manual changed |
| v5 record 1 | [hard-formula-exhausts-heap](bug-hard-formula-exhausts-heap.md) | fixed | `CorridorBoundTest.keepsBoundedNumberOfPausedSearches` | up to 32 retained searches in a partition |
| v5 record 2 | [waiting-corridor-flights-exhaust-heap](bug-waiting-corridor-flights-exhaust-heap.md) | fixed | `CorridorBoundTest.keepsNoLargeFormulaForWaitingPlan` | one more walk of the component |
| v5 record 3 | [small-dry-run-stalls-partition](bug-small-dry-run-stalls-partition.md) | fixed | `CorridorBoundTest.pausesSmallDryRunInLongSearch` | such a dry run gets 503 after 5 s instead of 2 |
| v5 salvage 2 | [repair-waits-for-deleted-generation](bug-repair-waits-for-deleted-generation.md) | fixed | `test_node_that_missed_a_layout_change_returns_with_a_damaged_block` | none |
| v5 salvage 4 | [salvage-believes-sibling-restore](bug-salvage-believes-sibling-restore.md) | partly fixed; the rest has no fix | `test_salvage_ignores_a_later_backup_of_a_drill_that_started_first` | a distant successor's backup adds no plans |
| v6 late 1 | [invalid-zone-gives-permit-to-neighbor](bug-invalid-zone-gives-permit-to-neighbor.md) | fixed | `ZoneIdentityClusterTest.permitOfAnInvalidZonePassesToNoZoneAroundIt` | no exemptions beside such an error |
| v6 late 2 | [revocation-misses-part-of-zone](bug-revocation-misses-part-of-zone.md) | fixed | `ZoneActivationClusterTest.revocationReachesNumberedActivationsAndNoNamesake` | one plan for each unchanged part |
| v6 late 3 | [sync-misses-replaced-closures](bug-sync-misses-replaced-closures.md) | fixed | `ZoneActivationClusterTest.resendUndoesNoCancellationOfOneActivation` | one more listing; not measured |
| v6 late 4 | [sync-misses-replaced-closures](bug-sync-misses-replaced-closures.md) | fixed | `ZoneIdentityClusterTest.changeOfANamesakeLeavesThePermitsOfAnEndedZone` | one more listing; not measured |
| v6 late 5 | [revocation-misses-part-of-zone](bug-revocation-misses-part-of-zone.md) | fixed | `ZoneActivationClusterTest.revocationDuringASyncReachesTheNewActivation` | one plan for each unchanged part |
| v6 late 6 | [salvaged-amendment-blocks-emergency](bug-salvaged-amendment-blocks-emergency.md) | partly fixed; the rest has no fix | `test_flight_that_started_in_a_lost_version_is_not_withdrawn` | one more decoding of an amendment; not measured |
| v6 late 7 | [repeated-cancellation-of-zone-fails](bug-repeated-cancellation-of-zone-fails.md) | fixed | `ZoneActivationClusterTest.repeatedCancellationOfSeveralActivationsSavesNothing` | none stated |
| v6 late 8 | [returning-node-misses-suspension](bug-returning-node-misses-suspension.md) | fixed | `test_paused_node_admits_no_plan_of_an_operator_that_was_provisionally_suspended_meanwhile` | the first plans after a return wait for one query |
| v6 load 1 | [slow-closure-closes-reopened-area](bug-slow-closure-closes-reopened-area.md) | fixed | `ClosureFilingTest.reopeningListsAFreezeThatArrivesAtTheEndOfTheLongestLease` | a reopening waits until the closure is 5 s old |
| v6 record 1 | [stale-time-refuses-amendment](bug-stale-time-refuses-amendment.md) | fixed | `TimeScheduleTest.pausedNodeDoesNotTakeCurrentAmendmentForAFutureOne` | none stated |
| v6 record 2 | [long-deadline-ignores-pause](bug-long-deadline-ignores-pause.md) | fixed | `DeadlineServiceTest` | 503 for 2 to 15 s after a long pause |
| v6 record 3 | [pause-is-ignored-by-timeout-and-as-of](bug-pause-is-ignored-by-timeout-and-as-of.md) | fixed | `test_own_deadline_of_a_grpc_call_covers_a_pause_of_the_node` | 503 for short gRPC timeouts after a pause |
| v6 record 4 | [pause-is-ignored-by-timeout-and-as-of](bug-pause-is-ignored-by-timeout-and-as-of.md) | fixed | `test_request_without_as_of_undoes_nothing_that_was_filed_while_its_node_was_paused` | 503 for short gRPC timeouts after a pause |
| v6 record 5 | [short-pauses-expire-all-writes](bug-short-pauses-expire-all-writes.md) | fixed | `PauseDetectorTest.forgetsEachOfRecurringPausesAfterItsOwnDrain` | none stated |
| v6 speed 1 | [layout-change-breaks-metrics](bug-layout-change-breaks-metrics.md) | fixed | `test_metrics_have_the_histogram_buckets_of_an_earlier_layout` | none stated |
| v6 speed 2 | [late-refusal-becomes-unknown-outcome](bug-late-refusal-becomes-unknown-outcome.md) | fixed | `OverloadedShardTest.refusesPassedOnPlansWith429AfterLongWait` | 429 for 3 s after a congested shard fails |
| v6 tools 1 | [sync-misses-replaced-closures](bug-sync-misses-replaced-closures.md) | fixed | `ZoneIdentityClusterTest.endedActivationRestoresNoRevokedPermit` | one more listing; not measured |
| v6 tools 2 | [sync-misses-replaced-closures](bug-sync-misses-replaced-closures.md) | fixed | `ZoneIdentityClusterTest.resendUndoesNoCancellationFromOutsideTheSource` | one more listing; not measured |
| v6 tools 3 | [invalid-zone-drops-other-permits](bug-invalid-zone-drops-other-permits.md) | fixed | `ZoneActivationClusterTest.newActivationBesideAnInvalidZoneGetsThePermitsUnlessTheyAreRevoked` | none stated |
| v6 tools 4 | [clock-step-forks-backup-chain](bug-clock-step-forks-backup-chain.md) | fixed | `test_backup_script_continues_one_chain_after_a_run_with_a_fast_clock` | none stated |
| v6 tools 5 | [later-leg-has-first-valid-from](bug-later-leg-has-first-valid-from.md) | fixed | `TakeOffTest.statesValidFromOfTheNextLegDuringAStop` | none stated |
| v6 tools 6 | [revocation-misses-part-of-zone](bug-revocation-misses-part-of-zone.md) | fixed | `ZoneActivationClusterTest.revocationByIdOrPartReachesEveryActivation` | one plan for each unchanged part |
| v6 tools 7 | [invalid-zone-gives-permit-to-neighbor](bug-invalid-zone-gives-permit-to-neighbor.md) | fixed | `ZoneIdentityClusterTest.permitOfAnInvalidZonePassesToNoZoneAroundIt` | no exemptions beside such an error |
| v6 tools 8 | [upgrade-drops-permits-of-equal-zones](bug-upgrade-drops-permits-of-equal-zones.md) | fixed | `ZoneIdentityClusterTest.zonesOfTheEarlierReleaseThatDifferOnlyInTheirIdKeepEqualPermits` | none stated |
| v6 tools 9 | [console-cursors-fail-after-salvage](bug-console-cursors-fail-after-salvage.md) | fixed | `test_console_reads_the_withdrawal_of_a_kept_flight` | none stated |
| v6 tools 10 | [salvaged-amendment-blocks-emergency](bug-salvaged-amendment-blocks-emergency.md) | fixed | `test_kept_amendment_of_a_lost_flight_can_be_preempted_and_withdrawn` | it caused v6 late 6 |
| v6 tools 11 | [delayed-flight-books-twice-after-salvage](bug-delayed-flight-books-twice-after-salvage.md) | fixed | `test_resend_of_a_lost_delayed_flight_books_nothing_beside_its_kept_amendment` | more lookups in a zone with lost plans |
| v7 clients 1 | [java-client-stalls-healthy-shards](bug-java-client-stalls-healthy-shards.md) | fixed | `ClientOutcomeTest.refusedCrossingPlansLeaveTheirHomeShardItsQueueAndNode` | more submissions in flight |
| v7 clients 2 | [client-expands-parents-beyond-limit](bug-client-expands-parents-beyond-limit.md) | fixed | `LargePlanClusterTest.sendsAndReturnsPlansOfManySmallSetsWithinRequestLimit` | a large set is compacted twice |
| v7 clients 3 | [retry-budget-delays-failover](bug-retry-budget-delays-failover.md) | open | none | no fix |
| v7 clients 4 | [python-client-waits-for-silent-nodes](bug-python-client-waits-for-silent-nodes.md) | fixed | `test_five_silent_nodes_leave_time_for_the_sixth` | a silent node takes 5.8 s instead of 5; it caused v8 users 7 |
| v7 core 1 | [shard-outage-stops-healthy-shards](bug-shard-outage-stops-healthy-shards.md) | open | none | no fix |
| v7 core 2 | [damaged-store-blocks-restored-cluster](bug-damaged-store-blocks-restored-cluster.md) | fixed | `test_restored_cluster_starts_although_one_store_is_damaged` | a damaged store no longer proves an earlier run |
| v7 core 3 | [short-descriptors-fill-disk](bug-short-descriptors-fill-disk.md) | fixed | `SetAsideBlocksTest.freesOnlyCopiedBlocksBeyondEndOfDescriptors` | about 25 reads for each checkpoint of such a copy |
| v7 record 1 | [idle-node-answers-504-for-failed-shard](bug-idle-node-answers-504-for-failed-shard.md) | fixed | `ShardFailoverTest.refusesPlanForFailedShardThatNodeHasNotUsedRecently` | one round trip after 10 idle seconds |
| v7 record 2 | [grpc-message-ends-with-space](bug-grpc-message-ends-with-space.md) | fixed | `GrpcErrorsTest` | none |
| v8 core 1 | [attestation-exempts-new-machine](bug-attestation-exempts-new-machine.md) | open; a patch exists, and is not applied | `MachineTest.recoversOnNewMachineBesideVotersThatWereOnceAttested` | none stated |
| v8 core 2 | [earlier-process-counts-as-intact-disk](bug-earlier-process-counts-as-intact-disk.md) | open | `MachineTest.losesEntryIfEarlierProcessMeetsStoppedMemberAndEmptyDisk` | no fix |
| v8 core 3 | [returning-node-misses-suspension](bug-returning-node-misses-suspension.md) | fixed | `test_paused_node_admits_no_plan_of_an_operator_that_was_provisionally_suspended_meanwhile` | one connection to each other shard's node |
| v8 users 1 | [revocation-misses-part-of-zone](bug-revocation-misses-part-of-zone.md) | fixed | `ZoneActivationClusterTest.revocationReachesAnActivationWithAnotherReference` | zones with one outline and name all lose the permit |
| v8 users 2 | [revocation-misses-part-of-zone](bug-revocation-misses-part-of-zone.md) | fixed | `ZoneActivationClusterTest.revocationReachesAnActivationWithAnotherReference` | zones with one outline and name all lose the permit |
| v8 users 3 | [repeated-cancellation-of-zone-fails](bug-repeated-cancellation-of-zone-fails.md) | fixed | `ZoneActivationClusterTest.cancellationByAnEarlierReferenceReopensNoActivation` | none stated |
| v8 users 4 | [resumed-sync-drops-permits](bug-resumed-sync-drops-permits.md) | fixed | `ZoneActivationClusterTest.resumedSyncGivesTheNewActivationItsPermits` | none stated |
| v8 users 5 | [client-batch-exceeds-cell-limit](bug-client-batch-exceeds-cell-limit.md) | fixed | `SubmissionLimitsTest.dividesBatchAtLimitOfCells` | none stated |
| v8 users 6 | [java-client-stalls-healthy-shards](bug-java-client-stalls-healthy-shards.md) | fixed | `SubmissionLimitsTest.sendsAmendmentWhileEarlierOneWaitsForOtherShard` | more unfinished replacements |
| v8 users 7 | [python-timeout-stays-on-slow-path](bug-python-timeout-stays-on-slow-path.md) | open | none | no fix |
| v8 users 8 | [revocation-misses-part-of-zone](bug-revocation-misses-part-of-zone.md) | fixed | `ZoneActivationClusterTest.revocationByAnEndedActivationReachesTheEnlargedZone` | none stated |
| a lead of v5 salvage | [backup-script-deletes-other-directories](bug-backup-script-deletes-other-directories.md) | fixed | `test_backup_script_starts_a_new_chain_and_still_keeps_four_weeks` | none stated |
| three leads of v4 clients | [client-omits-or-refuses-known-facts](bug-client-omits-or-refuses-known-facts.md) | fixed | `ClientOutcomeTest` | one more request in two rare cases |
| a lead of the review of the fixes | [closure-lookup-omits-version-after-catch-up](bug-closure-lookup-omits-version-after-catch-up.md) | fixed | `HealthyShardTest.lookupOfClosureAfterCatchUpHasVersionThatOtherReplicasHaveDecided` | none stated |
| the sweep of costly calls | [closure-waits-for-undecided-plan](bug-closure-waits-for-undecided-plan.md) | fixed | `HealthyShardTest.delaysLookupOfClosureOnlyForUndecidedPlanWithItsLabel` | late plans are deferred sooner |
| found by reading, after v4 clients 3 and the clients' reports of unknown outcomes | [console-misreports-outcomes](bug-console-misreports-outcomes.md) | partly fixed | `ConsoleClosureTest.savesNoClosureThatArrivesAfterTheBrowsersTimeout` | one more request for each write |
| a failed test | [console-resets-sign-in](bug-console-resets-sign-in.md) | fixed | `ConsoleMessageTest.keepsSignInPageWhenRequestWithoutTokenIsRefused` | none stated |
| a review of the scrub | [disk-outage-counts-as-damage](bug-disk-outage-counts-as-damage.md) | fixed | `test_outage_of_a_disk_is_no_damage` | none stated |
| the feed sweep | [early-feed-reads-stubs-of-failed-shard](bug-early-feed-reads-stubs-of-failed-shard.md) | fixed | `test_feed_reports_a_withdrawal_early_behind_that_of_an_archived_flight_of_the_failed_shard` | none |
| a lead of v6 late | [ended-zone-loses-permits-to-namesake](bug-ended-zone-loses-permits-to-namesake.md) | fixed | `ZoneIdentityClusterTest.endedZoneKeepsItsPermitsAfterANamesakeChanges` | none stated |
| retest of the salvage, find 1 | [exit-books-damaged-zone](bug-exit-books-damaged-zone.md) | fixed | `SalvageTest.airborneFlightReleasesAirspaceAndLeavesFreezeInDamagedZone` | one read of the constraints |
| a failed test | [expired-write-gets-unknown-outcome](bug-expired-write-gets-unknown-outcome.md) | fixed | `ShardFailoverTest.refusesExpiredRequestThatItsShardDoesNotAnswer` | none stated |
| a retest of the feeds' fixes | [feed-omits-closure-while-positions-lead](bug-feed-omits-closure-while-positions-lead.md) | fixed | `FeedOutageTest.sendsClosureThatHasEndedByItsPosition` | a later replay can omit an ended flight |
| the runs with 12 regions of 16 shards | [first-overload-opens-all-connections](bug-first-overload-opens-all-connections.md) | fixed | `ShardDirectoryTest` | a first failover takes up to 0.7 s longer |
| the damage sweep | [identity-loses-its-checksum](bug-identity-loses-its-checksum.md) | fixed | `DataDirectoryTest.damagedNameOfChecksumDoesNotDisableItForLaterStarts` | none stated |
| a lead of v7 clients | [interrupt-ends-node](bug-interrupt-ends-node.md) | fixed | `StepSchedulerTest.interruptOfItsThreadClosesNoFileOfStep` | none |
| the table of times | [java-client-stalls-under-bbr](bug-java-client-stalls-under-bbr.md) | open | `ClientCongestionControlTest` | no fix |
| the sweep of costly calls | [large-requests-delay-urgent-calls](bug-large-requests-delay-urgent-calls.md) | open | `test_urgent_calls_are_prompt_beside_very_large_caps` | no fix |
| a review of the scrub | [log-without-its-prefix-counts-as-witness](bug-log-without-its-prefix-counts-as-witness.md) | fixed | `LostLogPrefixTest` | 46 bytes for each stream in a checkpoint |
| a lead of v4 history | [lost-withdrawal-waits](bug-lost-withdrawal-waits.md) | fixed | `ProposalRetryTest.endsLostRequestOnceItsFilingDeadlineHasPassed` | none stated |
| a failed CI run | [map-refresh-undoes-navigation](bug-map-refresh-undoes-navigation.md) | fixed | `ConsoleTest.closesAreaListsItsFlightsAndReopensIt` | none stated |
| the runs on limits, run 12 | [one-node-defers-for-its-shard](bug-one-node-defers-for-its-shard.md) | fixed | `LimitScheduleTest.refusesNothingForDeferralsOfOneNode` | a level arrives one message later |
| v4 limits, leads | [one-operator-fills-shared-queues](bug-one-operator-fills-shared-queues.md) | fixed | `WorkerPoolTest` | none stated |
| a failed CI run | [paused-node-runs-on-in-tests](bug-paused-node-runs-on-in-tests.md) | fixed | `test_write_that_waits_in_a_paused_node_expires_with_or_without_a_stated_deadline` | none stated |
| a lead of v4 flights | [release-publishes-labels](bug-release-publishes-labels.md) | fixed | `ReplacementAccessTest.releaseThatLeavesOnlyFreezeKeepsLabelsPrivate` | none stated |
| a lead of v4 flights | [release-with-old-as-of](bug-release-with-old-as-of.md) | fixed | `StatedProgressTest.releaseMayPrecedeTheAsOfOfItsTarget` | none stated |
| a lead on the fixes of 0.5.0 | [repair-waits-for-moved-peers](bug-repair-waits-for-moved-peers.md) | fixed | `test_starting_node_repairs_a_block_from_peers_that_have_moved` | two connections for each poll of a silent peer |
| v4 public, minor | [repeated-field-refuses-batch](bug-repeated-field-refuses-batch.md) | fixed | `DelayedFilingTest.refusesOnlyTheFlightOfBatchThatRepeatsField` | none stated |
| CI | [salvage-omits-refiled-freeze](bug-salvage-omits-refiled-freeze.md) | fixed | `SalvageInputTest.givesEqualOutputsInAnyOrderAndChangesNoInput` | none |
| a review of the scrub | [scrub-skips-tables-without-direct-io](bug-scrub-skips-tables-without-direct-io.md) | fixed | `test_scrub_checks_tables_without_direct_io` | none stated |
| a lead on the fixes of 0.5.0 | [sparse-store-freed-early](bug-sparse-store-freed-early.md) | fixed | `SetAsideBlocksTest.keepsBlocksIfTheDiskHasSpaceForAllButTheirHoles` | none stated |
| v4 limits | [store-thread-starves](bug-store-thread-starves.md) | fixed | `ThreadPrioritiesTest` | a checkpoint takes up to a third of a processor |
| `LayoutScheduleTest.successorTakesOverOnlyWithServiceTimeOfMajority` | [successor-waits-for-periodic-checkpoint](bug-successor-waits-for-periodic-checkpoint.md) | fixed | `LayoutScheduleTest.successorIsDurableThreeSecondsAfterItsStart` | two checkpoints for each layout change |
| a failed test | [token-test-assumes-current-node](bug-token-test-assumes-current-node.md) | fixed | `SecureHttpApiTest.refusesInvalidTokens` | none stated |
| a lead of v5 airspace | [unchanged-sync-leaves-no-record](bug-unchanged-sync-leaves-no-record.md) | partly fixed | `ZoneIdentityClusterTest.lateCopyStillCancelsAZoneThatALaterSyncLeftUnchanged` | a sync reopens nothing after 5 minutes |
| the runs with 12 regions of 16 shards | [urgent-plans-wait-for-backlog](bug-urgent-plans-wait-for-backlog.md) | partly fixed | `UrgentLatencyTest.delaysEmergenciesBehindBacklogOfMajority` | a lagging node's reads load its peers |
