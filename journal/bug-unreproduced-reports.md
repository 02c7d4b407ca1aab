# Reports without a reproduction

Reports: known 16, known 20
Status: open

The project's earlier measurements and reviews recorded these. They have no test.

| report | what was seen or read |
|---|---|
| known 20 | Several collapses at 40,000 operations/s, some after five regions rejoined, have no established cause. [The lock-out](bug-costly-plan-locks-out-node.md) may have been one. A slow rejoining node refuses plans until the load falls. |

One part of known 16 is [fixed](bug-added-node-opens-api-early.md). The other was an error of `lab/promise-check`, which expected a clearance until the end of a flight's last slot. It now uses the flight's exact end, as the nodes do.
[The solver's exception](bug-solver-null-pointer.md) has its own file.

Two suspicions were not bugs. gRPC omits `extended_parts`, `exit_freeze_windows` and `silent`, but the id omits them too and the node sets them (`GrpcApiTest.resendsReadPlanUnderItsIdWithoutAnnotationsOfNode`).
`submitFlight` need not poll: the node reports a pending delay as 504, and the client resends (`ClientOutcomeTest.resendsDelayedFlightUntilItHasVerdict`).
