# Plans in flight were charged to no memory limit

Reports: known 7
Status: fixed

The [memory limit's](memory-limit.md) author had noted it. The simulator showed it: a burst of recurring bookings took an index with a limit of 2 MiB to 29 MB.

A plan counted only once it was indexed, and a waiting plan only by its encoding. Its footprint can be a thousand times larger. So everything that was sent during a round trip, a
takeover or another shard's outage was committed, whatever it needed.

`FootprintSize` now estimates what a plan needs beyond a usual flight, and three limits charge it before a further plan is proposed:

| limit | covers |
|---|---|
| `InFlightBudget`: each partition of each region may have an equal share of the free index in flight | a burst, before any other node knows of it |
| The memory level includes the undecided attempts | delayed watermarks, and a peer with a larger heap |
| At 32 MiB of deferred footprints, the operators that hold them can add no dependent flight | another shard's outage |

`MemoryScheduleTest` has one schedule for each, which failed before the fix: `keepsIndexNearLimitInBurstOfLargePlans`, `countsLargePlansOfLargerNodeBeforeTheyAreIndexed` and
`countsFootprintsOfDeferredPlans`.

The first form of the third limit applied to everybody. A tester of the fix showed that ten large caps of one operator then got the authority's closures refused.
`countsFootprintsOfDeferredPlans` now covers other operators.

Concurrent large plans can now get 429 while the index has room, because the estimate assumes that they share no bucket. The shares assume equal heaps, and do not cover
bursts that other shards send into a full one; there the second limit acts, after a round trip. Each plan is decoded once more on each node, and twice more on the one that
proposes it. That cost was not measured.
