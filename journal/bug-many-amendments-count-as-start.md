# A flight with over 1,024 earlier versions counted as started

Reports: v4 limits 10
Status: fixed

An independent tester (a model) shifted tomorrow's flight 1,025 times. A withdrawal with `unless_started` then got a final 400, while the clearance was `too_early`.

**Cause.** The search through the earlier versions gave up at that count, and assumed a start.

**Fix.** The search has no limit on its count. Its timeout of 5 s remains, and gives 503, which claims nothing.

Recording the start in each amendment would take constant time. But it needs a new annotation in stores and backups, a read of the chain for each amendment of an older version, and this search for all stored flights anyway.

**The same search trusted the clock.** It ended once a version had started by the receiving node's time, and took that version's clearance time as the deadline. If that node's shard ran ahead of the
stamping node's, a flight that had been delayed in the air could be withdrawn. This was found by reading. For a deadline, the search now ends early only at a time that had passed when the flight was filed.

**Tests.** `AirborneFlightTest.flightWithManyEarlierVersionsHasNotStarted` and `fastClockDoesNotHideEarlierStartFromDeadline`. The tester's script shows the first on 0.4.0; the second was not run on nodes.

**Cost.** One local read for each earlier version: with 4,000 on one node, the withdrawal took 0.2 s in one run. A flight whose versions cannot be read in 5 s can be cancelled, but not withdrawn with `unless_started`.
