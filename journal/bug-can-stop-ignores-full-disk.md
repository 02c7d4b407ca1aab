# `can-stop` approves a stop after which the shard refuses plans

Reports: recovery 13
Status: fixed

An independent tester (a model) of recovery found it. With one full disk of three, the command approved the stop of another node, and every new plan then got 429.

It counted serving nodes, while a shard needs a majority with space. `/v1/status` now has `disk_level`, and the command counts only nodes with space for the plans that the shard accepts.

`ClusterReportTest.onlyNodeWithFullDiskCanStop` shows it. It has no cost.
