# Lasting faults in the simulator

The simulator had three gaps. A majority's clocks were wrong by seconds or hours, but never by minutes. After such an error it no longer judged a 400. And it required progress only once every fault was repaired.

Each seed now has a second run, `LastingFaultRun`, in a new cluster with its own random stream. The network draws from the stream of the faults, so one added message would have changed the first run of every seed.

1. In one run of four, most clocks of one group or of all are wrong by 0.5 to 32 minutes, in either direction. The usual faults follow, and then stay.
2. Only a majority of each group is started and connected. The other machines keep their faults, and may also crash or lose their input or output. Message loss and clock errors continue.
3. Each repaired node must decide a new plan across all shards within 40 s.
4. If a majority's clocks were wrong, all are corrected. After at most 21 s, 400s are judged by the true time again. Flights near both limits must not get one, and an ended flight must.

The check does what the README tells an operator, and only where a known issue applies. It then still requires the verdicts.

| known issue | condition | step |
|---|---|---|
| majority-waits-for-attestation | At most 2f nodes are repaired. At most f vote, and one of the [remaining reasons](needless-attestations.md) applies. A suspension counts only after a refused connection or a SIGTERM. | Stops the others, and attests. |
| minority-clock-sets-time | The same, without a voter. | Corrects those clocks. |
| unused-disk-needs-attestation | At most f repaired nodes are witnesses, and one has an unused disk. | Stops the others, and attests. |
| positions-lead-after-clock-error | After a majority's error, position clocks differ by over 5 s. | Corrects the clocks, and skips twice the difference. |

Two [corrections of the check](bug-progress-checker-false-alarms.md) cover a node that has not yet heard of its suspension, and shards whose clocks differ by 2 s or more.

It found a [400 for a valid flight](bug-positions-lead-after-clock-error.md), a [failover that never happened](bug-one-way-link-blocks-shard-failover.md), a [catch-up that never ended](bug-catch-up-waits-for-missing-snapshot.md) and a [slow clock that stopped a majority](bug-slow-position-clock-stalls-group.md).

Seed 26 was a fault of the check. Restarts during a clock error left the shards' position clocks 1.4 s apart at half speed, so a verdict across them needed 2.8 s, and each probe waited 2 s. During a majority's error a probe now waits 12 s.

**Limits.** The random faults last less than 30 s, so before cluster version 6 a crashed node that a bare majority needs is nearly always exempt. `ProgressCheckerTest` and `RecoveryScenarios.restartMajorityWithinOneBoot` cover later crashes.
Seed 85001773 failed once on an unmerged build, and was not traced. It passes now, but a seed replays only at the same commit.
The counts below are from before refused connections caused suspensions again.

| planted or reverted defect | second runs that failed |
|---|---|
| a 400 by the position clock alone | 5 of 50 |
| a service time that never steps back by minutes | 3 of 30 |
| a suspension for 1 s of silence | 2 of 50 |

`ProgressCheckerTest` plants a lost restart record.

Seeds 96000001 to 96020000 ran at ab4143d6. None failed a safety check, and nine failed the progress check:

| seeds | cause |
|---|---|
| 96000025, 96007872, 96010758, 96012638 | [the seals of a fast voter](bug-fast-minority-clock-delays-verdicts.md) |
| 96000093 | [a suspended node](bug-progress-checker-false-alarms.md) |
| 96000371 | [a small clock step](bug-bare-majority-misses-small-clock-step.md) |
| 96015948, 96016384, 96017970 | not traced; the check reports a position lead |
