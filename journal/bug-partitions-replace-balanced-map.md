# `layout change --partitions` replaced a balanced map by the default

Reports: K40
Status: partly fixed

An independent tester (a model) found it; see [measured-load.md](measured-load.md). Without sampled traffic, new partitions came from the map for unknown traffic, and so did the shards.

Fix: with an unchanged shard count and no sample, the command refuses unless the present map is a default one, as it does for `--rebalance`.

Test: `test_new_partitions_without_sampled_traffic_do_not_replace_a_balanced_map`. It was not run without the fix.

Open: a stopped node's earlier traffic is missing from the sample, because only that node has it. A refusal would break the promise that a minority may be down. The command prints how many nodes it has sampled.
`test_new_shard_map_has_the_traffic_of_a_stopped_node` expects the smaller sample. A fix would sample the stored plans, which every region has.
