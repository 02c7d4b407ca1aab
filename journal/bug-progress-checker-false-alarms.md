# The progress check misjudged known waits

Reports: 7,250 simulator seeds at 63b99c83, and a review of 35731003
Status: fixed

Of the 18 seeds that failed with `NO_PROGRESS`, ten showed a known issue or a documented delay that the check was meant to accept.

| seeds | why the check was wrong | the check now |
|---|---|---|
| 87000095 and eight more | It exempts [a majority that needs a suspended node](bug-majority-waits-for-attestation.md), but only looked if a node did not vote. A node that was suspended during a partition votes until a frame tells it. | It also exempts a node that was suspended before the repair, and stops voting within 0.5 s. A new suspension takes 1 s. The group is not exempt if another of its repaired nodes stops voting. |
| 87001681 | All clocks of one shard were 2.9 s behind. A crossing plan waits for them, but each probe was a new plan that waited 2 s, so none could succeed. | Only if the shards' service times differ by 2 s or more, and their median wall clocks too, a probe waits that much longer. `runs_with_extended_probe_wait` counts it. The 40 s stay. |

**Failed attempt.** Commit 35731003 made the check less strict. It excused a suspension at any time, and lengthened probes for any skew, without a counter.
It also corrected clocks outside the majority, and all clocks once a node led its group by 1 s. Those two exemptions are gone.
They had hidden real stalls: [a node that takes a backward step late](bug-positions-lead-after-clock-error.md) and [a fast voter](bug-fast-minority-clock-delays-verdicts.md).

**Tests.** `ProgressCheckerTest` has both rows. `findsSuspensionThatFollowsRepair` and the counter's case fail with the check of 35731003.
Seeds 85001773 and 87003412 had failed at older commits. They pass now, and their causes were not traced.

**A suspension that the check forgot.** Seed 96000093 at ab4143d6 was the first row's known issue, but failed. The check forgot a suspension while the node reported that it voted and no peer reported the suspension.
In this seed the peer's report ended one poll before the node's.

The status now has the incarnations that a member knows, and a node is exempt exactly while some member has known a suspension above the incarnation of its last vote.
That is stricter too: a peer's outdated report of a suspension used to exempt a node that had since recovered.
`ProgressCheckerTest.attestsSuspendedNodeWhenRepairCoincidesWithItsNotice` stalls the node at 20 offsets around its notice. The earlier check fails it.

**A suspension that was reported late.** In seed 70000008 a peer reported a suspension 40 ms after the repair, because a status is up to 50 ms old. The check had already listed the suspended nodes.
It now lists them after the 0.5 s in which such a node must stop voting. A suspension by then still rests on silence from before the repair, and a later one still fails the seed.
The test is `attestsNodeWhoseSuspensionIsReportedJustAfterRepair`.
