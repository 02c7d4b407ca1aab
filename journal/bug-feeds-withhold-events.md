# Feeds withhold withdrawals and closures

Reports: history 2, history 7, history 19, clients 17, clients 20
Status: fixed

Independent testers (models), areas clients and history, found this.
Feeds can withhold withdrawals and closures, sometimes without an error: in a shard's outage or a partial partition, behind a hard corridor plan, or after a very large closure.

**Cause.** A page fails or waits as a whole while one closure's flights are read. The feed's position stays below a deferred attempt, and one stale node is taken for its shard's outage.

**Fix.**

- A closure's flights come from the stores if the area is large, or if the engine fails or takes over 0.5 s. That also ends the error with slots of over an hour,
  which a tester of the area record found later. `progress` events no longer wait for a read.
- A listing that a deferred attempt has held back for 9 s is stale, so the feed sends early events behind a hard plan too. It also does so while no node of another
  shard answers. `EarlyNotices` rescans its range, because a withdrawal can be decided below its cursor. A token that reads all plans gets early events as well.
- A node that lacks a shard asks its own group (`PeerProbes`). If a peer reaches that shard, the feed ends with an error. So it does after 15 s behind its own majority.
- The client fails once the nodes have ended its feed in turn for the length of its timeout. Before, each connection's first `progress` event restarted that timeout.

In my first version a feed without `after` opened while a shard did not answer, above undecided plans, and never sent their verdicts. A tester of the area shards
found that. Such a feed is 503 again, because only that shard knows a safe start.

**Test.** `FeedOutageTest`, `HealthyShardTest.refusesUnorderedListingOnlyIfOtherRegionsReachMissingShard` and
`ClientOutcomeTest.reportsErrorThatFollowsProgressEventAtEveryNode` failed before. The testers' seven scripts pass; `lab/known-bugs` keeps three of them.

**Cost.** Two new peer messages. A store scan reads all flights of the closure's zones and days. A stalled feed rescans every 3 s at most, in a tenth of the time. Neither was measured.
