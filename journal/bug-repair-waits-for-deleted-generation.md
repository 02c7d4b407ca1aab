# A node that missed a layout change, with one damaged block, never starts

Reports: v5 salvage 2
Status: fixed

An independent tester (a model) found this regression of [the new block repair](bug-silent-peers-count-as-corruption.md). The node waited for ever beside two serving peers, without an API.

**Cause.** The peers had deleted that generation, so they failed the probe too, and counted as silent.

**Fix.** A running peer answers the probe for any layout. It then counts as lacking the plans, and after 15 s the node sets its store aside.

**Remains.** A peer of 0.4.0 still fails such a probe. If a majority of the node's earlier peers has left the cluster, it waits until it gets an empty data directory.

**Test.** `test_node_that_missed_a_layout_change_returns_with_a_damaged_block`. The tester's script showed the hang.

**Cost.** None.

The first version answered the probe with an empty document, which the query's protocol takes for a prompt. The new test caught that.
