# Reports without a reproduction

Reports: known 16, known 20, K15, K49 to K53
Status: open

The project's earlier measurements and reviews recorded these. They have no test.

| report | what was seen or read |
|---|---|
| known 20 | Several collapses at 40,000 operations/s, some after five regions rejoined, have no established cause. [The lock-out](bug-costly-plan-locks-out-node.md) may have been one. A slow rejoining node refuses plans until the load falls. |
| K15 | [One first start hung](reproductions.md) for 120 s on starved cores. Its logs are gone, as are those of [a similar case](open-reports.md) in 0.5.0. |
| K49 | [Stalls of 0.5 s](marking-cycles.md) every 15 s from 2.5 million plans on, [spikes](separate-machines.md) to 1.5 s in ten minutes, and p99s of 4 to 6 s in three [fault runs](fault-runs.md). |
| K50 | Three restarted nodes [idled for 3 s](rejoin-time.md), and lost their majority. After [another restart](load-spreading.md) the median was 3 to 4 s. |
| K51 | In the [promise check](promise-check.md), `/metrics` gave no value under load, a node on busy cores did not exit within 15 s, and `PreambleHandler` logged a `NoSuchElementException`. |
| K52 | Simulator seed 7100128 and three layout changes at dbdd6561 made [no progress](quorum-floor.md). Four other seeds are traced below. |
| K53 | One run of the rolling upgrade's test took 517 s of its 600. |

The journal and the history record no attempt to reproduce the other K entries during the work on 0.5.0.

Attempts for K15 and K51, on eight shared cores at a load average near 300, showed neither:

- 17 first starts of three nodes behind proxies, 6 of them with TLS, served within 23 to 84 s. That is too few to exclude a hang that was seen once, and the slowest came near the report's 120 s without any fault.
- Their 51 nodes exited within 7 s of a SIGTERM, and none logged a `NoSuchElementException`. Commit 4640733a had fixed that one, with `PeerTransportTest.ignoresConnectionThatClosesWhileItMovesBetweenThreads`.
- 288 reads of `/metrics` on an overloaded node all had their value, within 1.2 s. 102 reads in those clusters got 200.

One part of known 16 is [fixed](bug-added-node-opens-api-early.md). The other was an error of `lab/promise-check`, which expected a clearance until the end of a flight's last slot. It now uses the flight's exact end, as the nodes do.
[The solver's exception](bug-solver-null-pointer.md) has its own file.

Two suspicions were not bugs. gRPC omits `extended_parts`, `exit_freeze_windows` and `silent`, but the id omits them too and the node sets them (`GrpcApiTest.resendsReadPlanUnderItsIdWithoutAnnotationsOfNode`).
`submitFlight` need not poll: the node reports a pending delay as 504, and the client resends (`ClientOutcomeTest.resendsDelayedFlightUntilItHasVerdict`).

## The seeds of K52

Each of these was replayed at its commit, and failed again.

| seed | commit | cause | now |
|---|---|---|---|
| 13240480 | 326d3e70 | A node whose position clock lagged by 1 s added that lag, and gave 400 for a flight 0.44 s before its end. A node without the lag then saved the resend. The suspected margin of amendments had no part. | `SubmissionGate` gives 400 only once the service time has passed the deadline, and `ClockLag` trusts a lag only after 10 s. With the first rule added to that commit, the seed passes. |
| 96015948, 96016384, 96017970 | ab4143d6 | One shard had applied positions 197, 152 and 47 s above its position clocks, so new plans waited. In the last two, one of its nodes still had a fast clock. | That is the state which [the quorum floor](quorum-floor.md) ends, and which `PositionLeadScheduleTest` scripts. The seeds cannot be run with it. |
