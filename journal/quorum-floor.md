# The quorum floor, and slow disks

## Problem

A verdict waits for the lowest position clock of any leader, in any of its shards. Each simulator finding had added a rule for one way in which those clocks part: following a slowed clock,
following within the wall clocks, suspecting a slow clock, withholding a hand-back, and a clock term in forwarding. Four known issues remained, and the progress check had three exemptions for them.

## Options

| option | assessment |
|---|---|
| logical positions | Eviction is irreversible, so its time would need the same budget, and replication too. Reasoned |
| follow the highest clock | One fast node moves all by minutes. Modelled |
| a floor alone, or a cap alone | Waits of about 300 s remain. Modelled, 3,000 seeds |
| **a floor and a cap, both from a majority** | Chosen. The model's longest wait was 1.15 s. It replaces all five rules |

## Changes to the modelled design

- **The cap extrapolates, and the floor does not.** The model capped at the floor plus 500 ms. A link with a queue of 600 ms, or a pause, would then hold back correct clocks, and lag checks would need a second clock.
  The cap is now the majority's extrapolated clock plus 250 ms, and keeps running without a majority, so one clock serves stamps and lag checks. Only the floor feeds back into clocks, so only it must not extrapolate.
- **Another shard's floor is followed whole or not at all.** Following up to a bound would hold a correct shard minutes ahead for as long as the other is a day ahead, and end no wait.
- **The lag still comes from the uncapped clock.** From the capped one, two voters could keep different lags, and `coversAllAttempts` assumes that they do not.
- **A start takes the floor from the log only within 15 minutes.** A part of a crossing plan is appended at the other shard's position, whatever that is.
- **No `--time` for `attest` and `bootstrap`.** `confirm-time` already carries an operator's time, and a waiting member now uses it to select one of the wall clocks.

## What failed

- **A flight that had ended 20 s ago was admitted** (seed 178 of the fixed seeds, before the merge). The service time had just stepped by 27 s, and the cap had not followed yet. A deadline was judged by the position plus the lag, which was 0.
  The service time now ends stamping too.
- **A step gave a healthy node a watermark lead of 235 ms.** The cap splits a step in two, so it looked like recurring lateness. A difference above the cap no longer counts as lateness.

## Slow disks

The horizon's extension kept watermarks current, but made every takeover stamp up to 3.4 s ahead, and ended at syncs of 3 s. A plan and the horizon that covers it commit together, so the extension gained no verdict.
It is gone. Twice the majority's sync latency, up to 20 s, now extends the limit for submissions and the acknowledgement timeout. Reads are stale at the same lag as before.

The scripted test on two shards then got 429: overload control took the watermarks' lag for a queue. It now subtracts the allowance.

## Checks

| schedule | before | now |
|---|---|---|
| a fast surrogate seals all streams (seeds 96000025, 96007872) | 44 s | under 2 s |
| a bare majority misses a step of 3 to 4.7 s (seeds 3786, 96000371) | that long, for every crossing plan | under 2 s |
| attestation with corrected clocks (seeds 2699, 4382) | 148 s and 163 s in the seeds | under 2 s |
| one shard was 240 s ahead | over 15 s | under 2 s |
| a partition outlasts a backward step | 503 for a minute | under 2 s |
| a node returns 4 minutes ahead; a shard restarts 10 minutes behind | not run | under 2 s |

A seed replays only at its commit, so these are scripts of the traced causes. Seeds 7100128, 96015948, 96016384 and 96017970 were never traced; each reported a position lead.

| random seeds | commit | result |
|---|---|---|
| about 1,280 from 47000001 | dbdd65618 | 8 had no progress, and none broke a promise |
| 1,000 from 47100001 | 246ac94c2 | all passed |
| 400 from 47200001 | 37cf2c0a7 | all passed |

Five of those eight were layout changes; in the two that were traced, a successor's clock led its predecessor's, which 44ad58f2c addresses. In 47000324 and 47000999 a shard refused to follow a floor that its remaining budget did not cover, so the bound is now 10 minutes, whatever the budget.
In 47001043 wrong clocks kept two shards 894 s apart. Following that far would refuse most flights in a correct shard, so it stays a limit, and the progress check corrects the clocks in that case alone.

On real nodes, a bare majority with log writes of 2, 4 and 8 s decided 100 of 100 plans each, with `wait_ms` of 25 s.

An independent tester (a model) ran each of these twice on real nodes, at 10 plans a second, of which most conflict. The second runs' 2,306 plans had no changed verdict, double booking or violation of the real-time order.

| cluster | faults | result |
|---|---|---|
| three regions, two shards | one region's clocks step by ±1 day, +240 s and ±3 s; it restarts 240 s ahead, and then is half of a bare majority | every plan at another region decided within 0.3 s |
| | one shard's majority steps by +120 s, and back | 3 and 5 refusals in the half second of the step, then within 0.5 s |
| three regions | one slow disk; two with log writes of 3 s; all with 6 s | 0.1 s; up to 4.9 s; up to 11.9 s, without a refusal |
| | one of the two slow nodes is killed, and restarts | up to 11.6 s, which is four writes, and 503 for about 1.4 s. The manual had promised two |

## The 20,000 seeds

| seeds | commit | passed | with distant shards | with an attestation | CPU hours |
|---|---|---|---|---|---|
| 1,000 from 49000001, with `skyway simulate` | 194e88e16 | all | 7 | not counted | not measured |
| 7,503 in 14 ranges from 49100000 | 194e88e16 | all | 26 | 1,041 | 4.9 |
| 9,538 in 7 ranges from 49500000 | 917b179d0 | all | 52 | 1,371 | 5.3 |
| **20,000 from 50000001** | fe9bcc785, after the last protocol change | **19,999** | 92 | 2,890 | 10.7 |

The last three runs called `Simulator.runSimulation` from a driver that logs each seed. Seed 50018553 found [a stale read](bug-latest-plan-read-during-handover.md). No seed failed the progress check.
That check keeps two exemptions, which the table counts: it corrects the clocks of shards that are over 10 minutes apart, and attests a majority under the known issue `majority-waits-for-attestation`.

A seed has about a million events, and its profile is flat. These are single runs of the same 60 seeds, side by side on four shared cores. Every seed had the same event count in all four.

| simulator | collector | CPU seconds of the simulating thread |
|---|---|---|
| before | G1 | 161 |
| before | serial, with compact headers and huge pages | 134 |
| polls build no whole `NodeStatus`, and tasks without a delay bypass the heap | the same | 117 |
| the same | parallel, with those options; now the default of `skyway simulate` | 116 |

## Cost and limits

A frame has 16 more bytes. After a majority was ahead, flights that end within the lead get 503 in every shard, and no longer only in that one.
Slow disks delay the revocation of token keys, [but not a suspension](bug-suspension-not-checked-at-stamp.md#slow-disks).
Shards that are over 10 minutes apart, as after a first start with wrong clocks, still wait for each other.
