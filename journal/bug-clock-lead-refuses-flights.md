# After one shard's clocks were ahead, every shard refuses flights that end soon

Reports: K36
Status: open

This is a cost of [the quorum floor](quorum-floor.md#cost-and-limits), which the project's own runs showed. A shard follows another whose positions lead by up to 10 minutes, so that crossing plans need not wait.
Flights that end within that lead then get 503 in every shard, where 0.3.0 refused them only in the first. Shards that are further apart stall their crossing plans, and a step of the clocks refuses plans for half a second.

That file has the options. None was tried since.

**Test.** `ClockScheduleTest.refusesImminentFlightInOtherShardAfterClocksOfOneShardWereAhead` expects the 503. `PositionLeadScheduleTest.doesNotFollowShardThatIsBeyondBudget` covers the distant shards.

**What a fix needs.** A 400 proves that a plan is never saved only because no position lies beyond its deadline. To stamp such a flight, the nodes would have to agree on their lead, as a replicated offset between positions and
the service time, and judge deadlines and eviction by it. That changes the protocol.
