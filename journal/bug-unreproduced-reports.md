# Reports without a reproduction

Reports: known 16, known 20
Status: open

The project's earlier measurements and reviews recorded these. No reproduction or fix has been tried, so they have no test.

| report | what was seen or read |
|---|---|
| known 20 | Several collapses at 40,000 operations/s, some after five regions rejoined, have no established cause. [The lock-out](bug-costly-plan-locks-out-node.md) may have been one. A slow rejoining node refuses plans until the load falls. |

One part of known 16 is [fixed](bug-added-node-opens-api-early.md). The other was an error of `lab/promise-check`, which expected a clearance until the end of a flight's last slot. It now uses the flight's exact end, as the nodes do.
[The solver's exception](bug-solver-null-pointer.md) has its own file.
