# A flight under an acknowledged freeze is cleared after a failover between shards

Reports: record 1
Status: fixed

An independent tester (a model) found it, in the record of clients' requests. A freeze across two shards was admitted in one region and still deferred in the others.
A clearance whose read changed region halfway said `"cleared": true`.

A read of an area makes two calls: an engine gives the positions of the active plans, and a store gives the plans. The second call can reach another replica, which
silently leaves out a position that it has deferred. Active plans, the `closed` of occupancy and the `covered` of feeds used the same code.

`ReplicaCalls.scanActivePlans` now requires every position, in order, and otherwise fails with 503.

Test: `ReplicaCallsTest.failsIfListingOmitsActivePlan`.

Cost: such a read gets 503, and a feed that meets it ends with an error and must be resumed.
