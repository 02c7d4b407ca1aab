# A broken link or a stopped node lifted the memory and disk limits

Reports: stress 3, core 2
Status: fixed

Two independent testers (models) found it, one of network faults and one of the core. Ten seconds after one link to a full node broke, the node at its other end admitted plans
again. The full node got them through a relay, and ran out of memory. And with one node of a shard with full disks down, its region went on admitting
plans that cross into that shard, until the shard's other nodes exited.

A level travelled only over direct links, although entries take any path. The disk level went only to the other shards' nodes in the same region. A broken link also hid a full disk.

`LevelExchange` now spreads both levels. Each member of a shard group relays each announcement once, recognized by its process and sequence number, so a level still ends
with its cause. The group's level also goes to the nodes that have used this one, and to the regions whose own member is silent.

These simulator schedules failed before the fix: `MemoryScheduleTest.refusesReservationsBehindBrokenLinkUntilFullNodeStops`, and in `HealthScheduleTest`,
`refusesPlansBehindBrokenLinkToFullDisk` and `refusesCrossingPlanWhileRegionsNodeOfFullShardIsDown`.

The two messages have a new wire format. With twelve full nodes, each sends about 1,200 small messages a second (computed). None is sent while no node is full.
