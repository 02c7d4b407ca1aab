# Erased logs count as a first start

Reports: recovery 1
Status: fixed

An independent tester (a model) of recovery found it. With `state/log` erased on all nodes, the group served from its checkpoints, and later plans were lost.

A node reported lost data only if its stores' checkpoints differed. `cluster bootstrap` ignored lost data altogether.

Any store beyond the origin now counts. A log that is lost before the first checkpoint, or together with the stores, leaves no such store, so the node also
creates `log-used` before it reports its first sync. A statement that the group is new is refused if any answering member has lost data.

`LostLogTest` and `WitnessTest.makesNoFirstStartAfterDataWasSetAside` show it. The cost is one more file sync at a directory's first start.

The commands for stopped clusters made the same mistake, and now need witnesses beside any store beyond the origin (`ClusterBuilderTest`).
