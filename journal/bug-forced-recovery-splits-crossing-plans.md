# A forced recovery of one shard splits the plans that cross shards

Reports: core 1
Status: open

An independent tester (a model) of the core found it. Plans and configuration changes that the forced shard lost stay decided in the other shards. Such a flight is still cleared although its cells
in the forced shard are given away, a resend can get 504 for ever, and the shards' configuration versions differ. A forced recovery reconciles only the partitions of its own shard.

No fix was built. These designs were only reasoned:

| design | obstacle |
|---|---|
| Before its streams close, the forced shard reads the missing plans from the other shards, and appends their parts at their old positions | It needs every other shard, and a pause of the streams that survives a crash. Positions below a surviving horizon cannot be appended. A kept verdict can rest on a lost cancellation, and then overloads a cell. |
| All shards rewind to the forced shard's last position | It loses acknowledged plans of intact shards, and needs a restart of all nodes. |
| The forced shard waits if another shard has a plan that it lacks | Safe, but then only a restore continues. An offline command that builds a backup from a common prefix of the stores would complete it. |
