# What the bug files leave open

Many bug files end with a remainder: a case that the fix did not cover. All were read against release 0.4.0. Each remainder is now fixed,
a limit that the manual states, or a [known issue](../docs/known-issues.md). A cost that a file marks as unmeasured is no remainder.

## Fixed later

| bug file | remainder | what ended it |
|---|---|---|
| The files on split flights, shifts and exits | Every case marked "Open in 0.3.0" | [A flight is one plan](amend-call.md), and an exit states its position |
| The files on forced recoveries and rollbacks | Lost, split or reversed verdicts | [The salvage](salvage.md) |
| The files on position clocks, and [slow-disk-stops-node](bug-slow-disk-stops-node.md) | Verdicts that waited for minutes | [The quorum floor](quorum-floor.md) |
| [redundant-frames-sustain-congestion](bug-redundant-frames-sustain-congestion.md) | 4 s of refusals | [Repair packets](datagram-links.md) replaced the copies |
| [erased-shard-starts-as-new](bug-erased-shard-starts-as-new.md) | An erasure in the first seconds left no evidence | [Start markers](first-start.md) |
| [shard-outage-stops-healthy-shards](bug-shard-outage-stops-healthy-shards.md) | No suspension during an outage | [Provisional suspensions](online-addresses.md) |
| [archive-second-verdict](bug-archive-second-verdict.md) | An old copy of `stubs/` was not noticed | [A flush count](bug-outdated-stubs-unnoticed.md) |
| [delayed-flight-called-invalid](bug-delayed-flight-called-invalid.md) | A backup omitted an annotation | [`retry_shift_seconds`](bug-backup-drops-retry-shift.md) |
| [uncharged-buffers](bug-uncharged-buffers.md) | Two operators could fill a quota | [A reserve for small users](bug-operators-exceed-their-share.md) |
| [delayed-flights-exhaust-heap](bug-delayed-flights-exhaust-heap.md) | 51 of 100 large delayed flights had no answer in 240 s | Probably [hub scheduling](hub-scheduling.md). In one new run, three nodes on two shared cores gave 100 such flights their verdicts within 29 s |

## Stated limits

| bug file | limit | stated in |
|---|---|---|
| [amendment-trusts-stated-progress](bug-amendment-trusts-stated-progress.md), [stale-amendment-frees-cleared-flight](bug-stale-amendment-frees-cleared-flight.md) | A node believes a delay or a diversion | [Daily calls](../docs/flights.md#amending-a-flight) |
| [acknowledgement-waits-for-watermark](bug-acknowledgement-waits-for-watermark.md) | A layout change can delay an acknowledgement, and a clock step can refuse plans for half a second | [Maintenance](../docs/maintenance.md#change-the-layout), [Clocks](../docs/protocol.md#clocks) |
| [positions-lead-after-clock-error](bug-positions-lead-after-clock-error.md), [wrong-clocks-refuse-valid-requests](bug-wrong-clocks-refuse-valid-requests.md), [late-parts-never-catch-up](bug-late-parts-never-catch-up.md), [drifting-clock-moves-service-time](bug-drifting-clock-moves-service-time.md) | Wrong clocks cause 503 and add latency | [Clocks](../docs/protocol.md#clocks) |
| [deleted-generation-starts-again](bug-deleted-generation-starts-again.md) | A cluster that is recreated within its first hour looks new | [First start](../docs/protocol.md#first-start) |
| [packet-loss-takes-majority](bug-packet-loss-takes-majority.md) | A sudden drop of bandwidth stops verdicts for seconds | [Operations](../docs/operations.md#failures) |
| [index-capacity](bug-index-capacity.md), [plans-in-flight](bug-plans-in-flight.md) | Refusals can begin below the memory limit | [Operations](../docs/operations.md#memory) |
| [capacity-changes-exhaust-heap](bug-capacity-changes-exhaust-heap.md) | Changes stay in memory | [Configuration](../docs/configuration.md#capacities-and-corridors) |
| [layout-space](bug-layout-space.md) | A change can be aborted after it has begun to copy | [Maintenance](../docs/maintenance.md#change-the-layout) |
| [salvage-hides-losses](bug-salvage-hides-losses.md) | The targets of a lost amendment are unknown | [Maintenance](../docs/maintenance.md#salvage) |
| [token-of-fast-clock-survives-revocation](bug-token-of-fast-clock-survives-revocation.md) | An outside issuer's fast clock, and an empty node's old keys | [Security](../docs/security.md#outside-issuers), [Configuration](../docs/configuration.md#token-keys-and-issuers) |
| [feed-repeats-events](bug-feed-repeats-events.md), [feed-lags-by-clock-skew](bug-feed-lags-by-clock-skew.md) | Early events arrive at least once | [API](../docs/api.md#feed) |
| [refused-review-is-saved](bug-refused-review-is-saved.md), [console-reviews-and-messages](bug-console-reviews-and-messages.md) | A review counts as an excluded plan | [Daily calls](../docs/flights.md#the-quarantine-queue) |
| [repeated-closure-undoes-change](bug-repeated-closure-undoes-change.md), [overlapping-constraints-stall](bug-overlapping-constraints-stall.md) | A resend within 2 s of a reopening closes again, and a costly dry run gets 503 | The OpenAPI file |
| [analysis-footprints](bug-analysis-footprints.md), [tools-use-wrong-capacity](bug-tools-use-wrong-capacity.md) | `skyway order` needs memory for its range, and old explanations lack figures | [Certificates](../docs/certificates.md) |
| The files on the importer | No autopilot was run, unknown attributes are ignored, and plausible timestamps are trusted | [Importing](../docs/import.md) |
| [archive-second-verdict](bug-archive-second-verdict.md), [default-noise-changes-identity](bug-default-noise-changes-identity.md), [format-1-after-upgrade](bug-format-1-after-upgrade.md) | Some data of 0.1.0 and 0.2.0 needs a manual step | [The changelog](../CHANGELOG.md) |

## Known issues

The files whose status is not `fixed` are known issues, and so are these remainders of fixed bugs:

| bug file | remainder | why it has no test |
|---|---|---|
| [archive-second-verdict](bug-archive-second-verdict.md) | A replayed feed may lack one withdrawal | It was found by reading, and needs an archive, two operators' flights and a new shard map |
| [console-misstates-closures](bug-console-misstates-closures.md) | Back loses the keyboard focus | It affects no answer |
| [progress-checker-false-alarms](bug-progress-checker-false-alarms.md) | The simulator can report a known wait as a failure | A seed replays only at its commit. `SuspensionScheduleTest` expects the wait itself |

The remainder of [graceful-stop-misses-recent-failure](bug-graceful-stop-misses-recent-failure.md) is a case of [majority-waits-for-attestation](bug-majority-waits-for-attestation.md), which has tests.
