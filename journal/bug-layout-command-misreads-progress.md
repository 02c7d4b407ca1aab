# The layout command hangs, or reports another change as complete

Reports: layout 6, layout 11, layout 17
Status: fixed

An independent tester (a model) of layout changes found all three.

- `layout abort` waited for ever if only some new nodes had started. The old nodes did not know that successor, so they passed no abandonment on. Every node now derives the abandoned
  successors from the configuration.
- A change never switched if a new node had the address of the lost one, because its answer counted as the lost node's. The answer now names its node.
- After an interruption, a request with other `--partitions` or `--rebalance` was taken for the recorded change. The command now records and compares these options.

`LayoutFaultClusterTest` shows them. From another copy of the cluster directory, a change in progress must be finished without these two options.
