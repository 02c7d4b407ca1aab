# `cluster status` does not name a node that is often stopped

Reports: K46
Status: open

In [a test of load spreading](load-spreading.md), one node was stopped 70% of the time, and steered its clients. The line `bottleneck` did not name it.

`Bottleneck` selects the node with the highest utilization, and is unchanged since 0.4.0. The case was not run again, no fix was tried, and no test shows it. `skyway_steered_ratio` shows such a node.
