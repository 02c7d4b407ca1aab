# The Java client kept old capacities

Reports: third record 7
Status: fixed

An independent tester (a model), area clients, read the old `default_capacity` from `SkywayClient.getAirspace` long after a change.

**Cause.** The client read the airspace again only after a layout change.

**Fix.** Each refresh reads it. The configuration's version would not do as a condition, because a scheduled change starts without a new one.

**Test.** `LayoutCacheTest`, which failed before.

**Cost.** One more request every 10 s from a client in use.
