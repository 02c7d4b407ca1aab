# A shard that lost its disks after a layout change advised a restore

Reports: CI 1
Status: fixed

`LayoutFaultClusterTest.rebuiltShardMakesNoFirstStartBesideAddedShard` timed out. It erases a shard's only node after a change, and waits for the advice to salvage. The node never voted.

**Cause.** Before 246ac94c2 no healthy node polled its peers, so the erased node stayed in generation 0, and gave that advice after 30 s. Since then the other shard offers it generation 1 within 10 s.
A later generation's group without data had always advised a restore, which discards all that the other shards and the predecessor's disks hold since the backup.

**Fix.** It advises `skyway salvage`. The test is unchanged.

**Wrong guesses.** The stack trace ended in the test's wait for the API, which suggested a closed port. The timeout's interrupt had caused that failure. The change of the handover was unrelated.

That test no longer reaches the guard for a node that gets no offer in 30 s, so `test_empty_node_makes_no_first_start_while_an_unknown_generation_connects` does.
