# A stalled plan store is not detected

Reports: recovery 12
Status: fixed

An independent tester (a model) of recovery found it. With the store's writes hanging, health stayed 200, because only the log and the core threads had stall detectors.

A checkpoint that has not ended after 15 s now fails the health check, and after 120 s the node exits. The log's limits of 3 and 30 s are for one small write. A checkpoint
has up to 64 MiB and several syncs, so those limits could end healthy nodes in an overload. The duration of checkpoints in an overload was not measured.

`NodeStallTest.reportsStalledStore` shows it.
