# Clock skew between shards delays the feed's withdrawals

Reports: shards 4
Status: open

An independent tester (a model), area shards, set the clocks of one shard 120 s back. A withdrawal in the other shard brought neither an event nor an error
within 30 s. With 30 s of skew, the event came after 30 s.

**Cause.** The feed follows the lowest partition. That one advances and is not stale, so no early events are read. `UnorderedRead` takes the lowest position too.

**Fix.** None has been tried. Early reads would have to run beside an advancing feed once partitions are 9 s apart, and read each at its own position.

**Test.** `lab/known-bugs/run.py feed-lags-by-clock-skew`, which expects the failure.
