# A node that had missed a layout change filled its disk

Reports: v5 operations 4
Status: partly fixed

Found by an independent tester (a model) of the operator's tools. The node had less free space than its store, and exited with `No space left` at every start.

**Cause.** The command checks the space of the nodes that answer. A returning node keeps its old data until it has copied the new generation, because that data may be the last copy.

**Fix.** If the rest of the copy would not fit above the disk's reserve, the node asks all nodes which history they hold. Once a majority of every new group has the current one, it deletes its old data.
A leaving node deletes its data on one such report. With enough space, the old data stays as before.

My first version checked only before the first replica's start and in each tick. The tester's script still failed: the copy can fill the disk within one tick, and the next start fails while it opens the new store.
So the check now also precedes the load, and a node that skips a generation stops the old replica before it starts the new one, which delays it by about 1 s.

Waiting with a reason, which the tester suggested, was not built: the node would need a larger disk, although the new generation alone fits.

**Test.** `test_node_that_missed_a_change_frees_its_disk_once_a_majority_has_the_plans`, which also requires that the data stays without that majority. The tester's script shows the bug on release 0.4.0.

**Open.** The copy does not pause meanwhile. If the node's own shard serves while another has no majority, the disk can still fill. And a start still needs space for its small files.
`test_node_that_missed_a_change_copies_only_with_enough_space_while_another_shard_is_down` expects the copy that its own estimate cannot fit; it does not fill a real disk.
