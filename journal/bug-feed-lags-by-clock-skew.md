# Clock skew between shards delays the feed's withdrawals

Reports: shards 4
Status: fixed

An independent tester (a model), area shards, set the clocks of one shard 120 s back. A withdrawal in the other shard brought neither an event nor an error
within 30 s. With 30 s of skew, the event came after 30 s.

**Cause.** The feed follows the lowest partition. That one advances and is not stale, so no early events are read. `UnorderedRead` takes the lowest position too.

**Fix.** `UnorderedRead` no longer waits for a partition that is over 2 s behind the highest. While a node has subscribers, `PartitionLag` compares that read's position with the feed's
once a second. At 7 s of difference, withdrawals and closures are sent early beside the ordered events. Verdicts stay in position order, and so are still late by the skew.

**Test.** `UnorderedReadTest` and `FeedOutageTest.sendsWithdrawalAbovePartitionWhoseClocksAreBehind` fail without their half of the fix. With the tester's script the event now takes 0.2 s.

**Cost** (unmeasured). One probe of every partition each second on a node with subscribers.

**Retest.** An independent tester (a model) of this fix got a flight's early withdrawal before its verdict, so that the feed's last word was `"active": true`. An outage could give the same order.
Such an event is now repeated in position order, also on a new connection and by the Java client. `repeatsEarlyWithdrawalAfterVerdictOfItsFlight` failed before, in `FeedOutageTest` and `ClientOutcomeTest`.
