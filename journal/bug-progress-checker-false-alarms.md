# The progress check misjudged known waits

Reports: 7,250 simulator seeds at 63b99c83
Status: fixed

Of the 18 seeds that failed with `NO_PROGRESS`, 14 showed a known issue or a documented delay. Only the simulator changed, so those waits remain.

| seeds | cause | the check now |
|---|---|---|
| 87000095 and eight more | A node that was suspended during a partition votes until it hears of that. The checker saw every node vote, and never looked for [a majority that waits](bug-majority-waits-for-attestation.md). | It looks again before each probe, with the same exemptions and timeout. |
| 87001681 | One shard's clock was 2.9 s behind. A crossing plan waits for it, but each probe waited 2 s. | A probe also waits for the range of the shards' service times, up to that of the wall clocks. |
| 87001929, 87003412 | [Positions led](bug-positions-lead-after-clock-error.md) on a connected voter outside the repaired majority, whose clock the checker ignored. | Such a voter counts if it is ahead. One that is behind still must delay nobody. |
| 87005568, 87006870 | The same issue, on a node that led its group by less than the checker's 5 s. | After a majority's clock error, it corrects the clocks if a node is catching up and leads both its group and its service time by over 1 s. `runs_with_leading_node` counts that. |

**Tests.** `ProgressCheckerTest` has the first two rows, and `PositionLeadScheduleTest` shows the refusal of the last.
Seed 85001773 had failed at an older commit. It passes at 63b99c83, and its cause is unknown.
