# An erased shard starts a new history beside the other shards

Reports: core 3
Status: fixed

An independent tester (a model) of the core found it. With all its data directories empty, one of two shards made a first start, and booked the cells of a crossing flight again.
The first-start quorum asked only the shard's own group.

Nodes now pass on and store which shards have run. A first version asked up to 32 peers for 3 s, so the bug remained while the other shards were down.

Each member now reports that it blocks a first start until every other node of its region has answered. A first start needs all members, and so has the answer of every node of the cluster.
`LostLogTest.erasedShardWaitsBecauseAnotherRemembersIt` shows both cases, and a third that failed at first: formats 1 and 2 have no such record, so a shard that was erased during the upgrade still started.
A node whose stores have advanced without the record now counts all shards as started. The script with a paused shard, which failed before, passed three times.

A first start of several shards now needs all their nodes, or `cluster bootstrap`. The other shards learn of a start by polling twice a second, so a shard that is erased in its first seconds leaves no evidence.
