# A feed repeats events, or ends without its error event

Reports: known 6, layout 20
Status: fixed

An independent tester (a model), area layout, found this.
A feed repeats a withdrawal or closure after a shard's outage, and a node that leaves closes feeds without an `error` event.

**Cause.** An early event is sent again at its position. `NodeApi.setOpen` closes connections without failing their subscriptions.

**Fix.** A subscription remembers the ids that it has sent early, and sends the plan's event again only if it names a further flight. The Java client, and so `watch`,
does the same across connections. Draining the API now ends every subscription with an error.

A new connection used to repeat every early event, because the `id` was a position below the failed shard's undecided plans. A second position in it would not do: a withdrawal
can be decided below that one, and would then be lost. In 0.3.0 the `id` also had 48-bit hashes of the early events and their flights, until the feed had passed them.
The first version got 400, because the routers parse `after` too, and the script took that for no repetition.

**The limit.** An `id` must fit in a request line, so it had the last 200 hashes, and earlier events were repeated. No bounded `id` does better: nodes decide deferred plans in different orders,
so the events that were sent can be any subset. Replicated state for each subscriber would need writes during the outage, and acknowledgements from the client.

A correct client thus had to remove repetitions anyway, and would rarely have seen one in its tests. The hashes are deleted, and the manual promises early events at least once.
Their key is the pair of `plan.position` and a flight's id. One event for each pair was rejected: a closure's event has the closure's cells, up to 1 MB, which would be sent for every flight.

**Test.** `FeedOutageTest.sendsEarlyWithdrawalOnlyOnce` and `sendsProgressDuringSlowReadAndErrorAtStop`, and `ClientOutcomeTest.deliversEarlyWithdrawalOnceAcrossConnections` failed before their fixes.
`repeatsEarlyWithdrawalWithItsKeyOnNewConnection` and `test_resumed_feed_repeats_each_of_201_early_withdrawals_once_with_its_key` check the present promise.

**The checker.** `lab/promise-check` knew only ordered events, and reported each early one as a violation. `check_feeds.py` requires that an early event is true and new on its connection,
and that a feed passes a plan silently only if early events have named all its flights. The scenario `kill_shard` produces them.

**Cost.** A program that reads the stream itself, or restarts, sees the early events again after each reconnection during an outage. An open feed of the Java client does not.
