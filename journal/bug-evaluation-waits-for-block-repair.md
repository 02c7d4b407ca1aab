# A block's repair delays plans that do not need it

Reports: K44, v4 leads 14
Status: partly fixed

Independent testers (models) saw a node answer 503 to all requests while one resend waited for a block from silent peers.

**Cause.** A read of a damaged block fetched it on the reader's thread. That is the partition's, or the one that serves all listings, feeds and copies.

**Fix.** Inside `RepairQueue.readWithoutWaiting`, such a read queues the repair on another thread, and raises `PendingRepairException`. The block never counts as absent. Resends, reads by id, the lookup of a dry run, listings and feeds then wait among the other waiting reads, for up to 5 s. A source of a copy declines it, so the receiver asks another peer.

| option | assessment |
|---|---|
| an asynchronous `PlanHistory` | It changes every lookup of the engine, for a case that needs damage |
| raise the exception for every reader | A load, a checkpoint and an evaluation have changed state by then, and cannot repeat the step |
| **raise it in a scope that the caller opens** | Chosen. It costs one `ScopedValue` binding for each submitted plan and read, which was not measured |

**Remains.** An evaluation still waits if it reads the block: for a target that has left memory, for a freeze that the plan leaves, or for a duplicate of an ended plan. So does the copy of a layout change. That takes two queries to the nearest live peer. If no peer has the block, the node exits after 15 s, and after 120 s if a majority is silent. A fix must suspend the attempt in the middle of its evaluation, and defer it so that later plans can be stored. That was not built. A second reading found three obstacles: the engine resumes a suspended evaluation in every step, with no event that could wake it; `registerAttempt` reads the history after it has changed state; and so does the replica's summary of a deferred attempt. While a peer has the block, the fix would save two round trips, once for each damaged block.

**Tests.** `test_requests_that_need_no_damaged_block_do_not_wait_for_its_repair` and `BlockRepairTest`. `test_partition_decides_other_plans_while_an_evaluation_needs_a_damaged_block` is expected to fail.
