# A request that loops over reads overflows the stack of its node

Reports: history 1, rules 20, review R2
Status: fixed

Three independent testers (models) found it, in the areas history, rules and design review. The cancellation of a pending flight behind a deferred
attempt ended each node that got it with a `StackOverflowError`, so a client that failed over ended the whole shard. An occupancy read of 100,000
flights from the stores did the same on the reader thread.

`Coordinator.callPartition` ran a partition of its own thread, and so the handler, on the caller's stack. `PlanFinder` and `StoredAreaRead` start their
next read from that handler. `PlanFinder` also assumed that its read waits, which it does not behind a deferred attempt.

Every such call now goes through `TaskQueue`. Beyond a depth of 4 it is queued, and a step runs queued tasks for at most 5 ms. `PlanFinder` polls from a
timer. `StoredAreaRead` sums 16 plans, or builds 16 entries, in each task, and gives 503 after 60 s. Targets and core members are read 32 at a time.

Tests: `pollsTargetBehindDeferredAttemptByTimerUntilTimeout`, `submitsCancellationOncePendingTargetIsDecided` and `sumsOccupancyOverManyStoredPages` in
`CoordinatorTest`. Each overflowed the stack before the fix.

Cost: on an idle node, the verdict of a pending target is noticed up to 10 ms later. The effect on throughput is unmeasured.
