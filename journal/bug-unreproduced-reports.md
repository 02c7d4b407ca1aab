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
| K52 | Simulator seeds that replay only at their commits: [13240480](fault-runs.md), in which a valid flight got 400, and [seven without progress](quorum-floor.md). |
| K53 | One run of the rolling upgrade's test took 517 s of its 600. |

The journal and the history record no attempt to reproduce the K entries during the work on 0.5.0.

One part of known 16 is [fixed](bug-added-node-opens-api-early.md). The other was an error of `lab/promise-check`, which expected a clearance until the end of a flight's last slot. It now uses the flight's exact end, as the nodes do.
[The solver's exception](bug-solver-null-pointer.md) has its own file.

Two suspicions were not bugs. gRPC omits `extended_parts`, `exit_freeze_windows` and `silent`, but the id omits them too and the node sets them (`GrpcApiTest.resendsReadPlanUnderItsIdWithoutAnnotationsOfNode`).
`submitFlight` need not poll: the node reports a pending delay as 504, and the client resends (`ClientOutcomeTest.resendsDelayedFlightUntilItHasVerdict`).
