# `wait_ms=0` can wait beyond the commit

Reports: known
Status: open

**Cause.** A handover at position P voids the entries above P + 1 s, even on a majority of disks. A handover that a node has not seen lies above its lowest watermark.
So it acknowledges a plan only when every watermark is within 1 s of it. An earlier 202 could lose an acknowledged plan.

**Extent.** A node refuses plans once a watermark lags by 1.5 s, so only those that arrive at a lag of 1 to 1.5 s wait, or whose session leads the clock.
`AcknowledgementScheduleTest` sends 300 plans in 15 s of simulated time to one of five regions, one run each:

| fault of another node | refused | over 100 ms | longest, ms |
|---|---|---|---|
| crash | 0 | 0 | under 68 |
| partition | 0 | 0 | under 68 |
| it stays live, and misses a clock step of 1.3 s | 5 | 37 | 1,091 |

The first guess, a takeover after a failure, was wrong: that ends well within the second.

| option, none built | assessment |
|---|---|
| refuse plans from a lag of 1 s | keeps the contract's words, but turns a delayed 202 into a 503 in every region |
| a longer delay from P to the switch | latest reads wait that long, and a shard's outage within it stops the other shards |
| stamp the handover ahead of the clock | its stream's later plans wait as long |
| announce the handover by a change some seconds earlier, and allow that much more lag without one | removes the wait outside layout changes only. It adds a kind of stored change, and a step to the argument for the first promise |
| let the successor take over the void entries | removes the wait, but a successor must then read its predecessor's logs, and an acknowledged plan's position can exceed its token |

The answer is late and never wrong, and no verdict is delayed, since a verdict needs the same watermark. The announcement is the fix to build if the limit of 1.5 s is raised.

**Test.** `AcknowledgementScheduleTest.waitsBeyondCommitWhileLiveLeaderLags` expects the wait.
