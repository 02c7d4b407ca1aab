# A read during a corridor handover ends the node

Reports: layout 2
Status: fixed

An independent tester (a model) found it, in the area layout. In the second of an `--add-corridors` handover, the order or certificate of a flight across
the new corridor, or a dry run that names it, ended the node with a `RequestException` on the reader or a partition thread.

The API validates with the successor's airspace while the predecessor still gets the queries, and `QueryRouter` resolved the corridor outside its `try`.

A listing now ignores a corridor that its generation lacks, since no plan there constrains it. A dry run or a list of violations that names one gets 503
before it reaches an engine, and the router repeats it in the successor. For the kind, `ReadOnlyGuard` turns any `RuntimeException` of a read-only
computation into 503 and a log entry: the routers' checks and merges, the checks of targets and contingencies, `StoredAreaRead`, `CoreInspector` (where
the answer becomes 202, as the plan is saved) and all reads of `HistoryReader`. Damaged data and I/O errors still stop the node. In the simulator the
exception is raised, so that no defect is hidden.

Left unguarded on purpose: engine reads, which share buffers with real attempts, and everything that changes replicated state. `CallServer.sendResult` only
encodes values that the node built, with codecs that reject no value, and it checks the size afterwards.

Tests: `refusesDryRunWithCorridorOfSuccessorBeforeEngineGetsIt`, `listsPlansOnCorridorOfSuccessor` and `failsOnlyRequestWhoseMergeHasDefect` in
`CoordinatorTest`.

Cost: a dry run is decoded once more (unmeasured).
