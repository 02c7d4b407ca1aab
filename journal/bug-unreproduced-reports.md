# Reports without a reproduction

Reports: known 16, known 20
Status: open

The project's earlier measurements and reviews recorded these. They have no test.

| report | what was seen or read |
|---|---|
| known 20 | Several collapses at 40,000 operations/s, some after five regions rejoined, have no established cause. [The lock-out](bug-costly-plan-locks-out-node.md) may have been one. A slow rejoining node refuses plans until the load falls. |
| seeds 91001015, 91001776 | At d3ff806b, these fail the simulator's progress check (`NO_PROGRESS`). They are not traced. |
| snapshot transfer | While its store is incomplete, a node retains all live entries. No bound on their memory was found by reading. |
| `current` | `AmendmentChain.visitPlan` follows a private withdrawal above `applied_set.through` without adding it to `plus`. Seen once. |

One part of known 16 is [fixed](bug-added-node-opens-api-early.md). The other was an error of `lab/promise-check`, which expected a clearance until the end of a flight's last slot. It now uses the flight's exact end, as the nodes do.
[The solver's exception](bug-solver-null-pointer.md) has its own file.
