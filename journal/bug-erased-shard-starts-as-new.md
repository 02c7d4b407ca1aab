# An erased shard starts a new history beside the other shards

Reports: core 3
Status: partly fixed

An independent tester (a model) of the core found it. With all its data directories empty, one of two shards made a first start, and booked the cells of a crossing flight again.
The first-start quorum asked only the shard's own group.

Nodes now pass on and store which shards have run, and a starting node asks up to 32 peers. `LostLogTest.erasedShardWaitsBecauseAnotherRemembersIt` shows it.
A first start of several shards takes up to 3 s longer.

The bug remains if no node of another shard answers in that time. Closing it means that a first start waits for the other shards, which was not built.
