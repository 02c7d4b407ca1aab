# One voter's fast position clock delays its group's verdicts

Reports: the simulator's [lasting faults](lasting-faults.md), seed 87001929 at 63b99c83
Status: fixed by [the quorum floor](quorum-floor.md); what follows describes 0.3.0

A majority's clocks had been 44 s ahead, and were corrected. One voter kept the wrong clock, and had no frames from the third member, so it kept the wrong service time too.
The connected majority with correct clocks then refused plans or decided them 44 s late, for as long as that fault lasted.

**Cause.** There were two.

- A member that cannot append forwards its plans to the peer with the lowest append lead. Each peer reports that relative to its own clock, so the fast one looked as good as any.
- An owner did not take its stream back while any live peer's clock was over 1 s ahead. That rule is meant for [a slow owner](bug-slow-position-clock-stalls-group.md). A fast surrogate thus kept the streams of a correct majority.

**Fix.** The choice of a peer adds the lead of its position clock, if that exceeds 1 s. An owner takes its stream back if a live majority is at most 1 s ahead of it, because no majority then suspects it.

**Test.** In `PositionLeadScheduleTest`, two of the six cases of `forwardsPlansToNodeWithCorrectClock` fail without the first change, and all of `takesStreamsBackFromSurrogateWithFastClock` without the second.
The seed fails without the first. It was not tried on real nodes.

**Cost.** None was found. No format or message changes.

**What remains.** A seal cannot be undone. If the fast voter has sealed every other stream, verdicts wait once until the position clocks reach those seals: 25 s in the seed.
That belongs to the [known issue](bug-positions-lead-after-clock-error.md), and `delaysVerdictUntilClocksReachSealsOfFastSurrogate` expects it.
Seed 93000520 at d943cf33 fails so: after a pause of all nodes, the fast voter led both other streams for a moment, and sealed them 56 s ahead.
Seeds 96000025 and 96007872 at ab4143d6 do too. In the first, the seals were 109 s ahead. In the second, one stream was sealed 15 s ahead of position clocks at half speed, so its owner's plans waited 30 s.
In seeds 96010758 and 96012638 the voter's wall clock was right. The pause began just before it took its group's backward step, so only its position clock kept the lead, of 66 s and 266 s.
A fast voter could wait longer before it becomes a candidate. That was only reasoned.
