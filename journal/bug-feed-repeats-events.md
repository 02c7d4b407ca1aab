# A feed repeats events, or ends without its error event

Reports: known 6, layout 20
Status: partly fixed

An independent tester (a model), area layout, found this.
A feed repeats a withdrawal or closure after a shard's outage, and a node that leaves closes feeds without an `error` event.

**Cause.** An early event is sent again at its position. `NodeApi.setOpen` closes connections without failing their subscriptions.

**Fix.** A subscription remembers the ids that it has sent early, and sends the plan's event again only if it names a further flight. The Java client, and so `watch`,
does the same across connections. Draining the API now ends every subscription with an error.

**Open.** A new connection from an `id` below an early event gets that event again. The `id` is a position, and must stay below the failed shard's undecided plans.
A second cursor in it would not do: a withdrawal can be decided below that cursor, and would then be lost instead of repeated.

**Test.** `FeedOutageTest.sendsEarlyWithdrawalOnlyOnce` and `sendsProgressDuringSlowReadAndErrorAtStop`, and `ClientOutcomeTest.deliversEarlyWithdrawalOnceAcrossConnections`
failed before. Both testers' scripts pass. `lab/known-bugs/run.py feed-repeats-events` expects the remainder.

**Cost.** A program that ignored early events, and waited for their repetition, must now handle them.
