# A feed repeats events, or ends without its error event

Reports: known 6, layout 20
Status: partly fixed

An independent tester (a model), area layout, found this.
A feed repeats a withdrawal or closure after a shard's outage, and a node that leaves closes feeds without an `error` event.

**Cause.** An early event is sent again at its position. `NodeApi.setOpen` closes connections without failing their subscriptions.

**Fix.** A subscription remembers the ids that it has sent early, and sends the plan's event again only if it names a further flight. The Java client, and so `watch`,
does the same across connections. Draining the API now ends every subscription with an error.

A new connection used to repeat every early event, because the `id` was a position below the failed shard's undecided plans. A second position in it would not do: a withdrawal
can be decided below that one, and would then be lost. The `id` now also has 48-bit hashes of the early events and their flights (`FeedCursor`), until the feed has passed them.
The first version got 400, because the routers parse `after` too, and the script took that for no repetition.

**Open.** An `id` must fit in a request line, so it has the last 200 hashes, and earlier events are repeated. An event with over 200 flights has one hash, and is repeated if
its `covered` has shrunk. An exact answer needs an unbounded `id`, or replicated state for each subscriber.

**Test.** `FeedOutageTest.sendsEarlyWithdrawalOnlyOnce` and `sendsProgressDuringSlowReadAndErrorAtStop`, and `ClientOutcomeTest.deliversEarlyWithdrawalOnceAcrossConnections`
failed before, and `FeedOutageTest.repeatsNoEarlyWithdrawalOnNewConnection` fails without the cursor. Both testers' scripts pass. `lab/known-bugs/run.py feed-repeats-events` expects the remainder.

**Cost.** A program that ignored early events, and waited for their repetition, must now handle them. An `id` can have 1.7 KB, and is then no position.
