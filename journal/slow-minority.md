# A slow or dead minority

## Problem

Every verdict waits for twelve watermarks. One region that stopped for 80 ms a second raised the others' p99 from 97 to 119 ms, and a crash held
all verdicts for 330 ms, until a surrogate was elected. A slow Raft follower costs nothing. Quiet zones helped only where no plan came from another region.

## Options

These were compared in a timeline model, and only the last two were built. The times are the longest verdict after one and five crashes, in ms.

| option | one / five | why not |
|---|---|---|
| promise to a fixed successor on a timeout | 218 / 282 | One false promise deposes the owner, and a dead successor restores the old delay. |
| leave a late stream with its surrogate | unchanged | It needs a takeover, which a stall of 80 ms does not cause. |
| close on fences alone | 178 / unchanged | It is unsafe with fewer than 10 of 11 fences: recovery cannot tell whether four dead members voted or fenced. |
| a neighbour in every commit quorum | 178 / 402 | Its stalls delay a healthy owner. |
| **watermark lead** | unchanged | |
| **two-step fence** | 187 / 248 | |

## Each mechanism alone

Simulated time: the production replicator on the reference delays, 4,000 plans a second, a 2 ms flush, a 0.5 ms sync and no CPU limit (`VerdictTimer`).
Each cell is one run of 20 s, for the other regions' clients, in ms. Stall rows start after the third 80 ms stall, or the second of 150 ms. The first four columns
have the frame schedule of commit 6fcf07f, and the last the [present one](frame-pacing.md).

| fault | measure | neither | lead | fence | both | both, paced |
|---|---|---|---|---|---|---|
| none | p99 | 88.3 | 88.3 | 88.3 | 88.3 | 88.3 |
| Chicago stops 80 ms each second | p99 / p99.9 | 106 / 124 | 90 / 99 | 106 / 124 | 89 / 98 | 89 / 92 |
| three stop 150 ms every 2 s | p99 / p99.9 | 182 / 197 | 98 / 101 | 177 / 187 | 98 / 102 | 96 / 100 |
| Chicago's frames take 60 to 100 ms more | p99 | 111 | 92 | 109 | 92 | 92 |
| 0.5% loss, three connections, no congestion window | p99 | 99 | 99 | 102 | 102 | 89 |
| Dallas is killed | p99.9 / maximum | 302 / 327 | 302 / 327 | 156 / 185 | 156 / 185 | 154 / 180 |
| five central regions are killed | p99.9 / maximum | 397 / 428 | 397 / 428 | 213 / 235 | 213 / 235 | 213 / 235 |

With Chicago down the p99 is 92, so the delayed region costs no more than a dead one. The 8 ms that remain with three stalling regions are the commit itself,
which must reach farther voters meanwhile.

The slow region pays. With stalls of 80 ms its own p50 / p99 goes from 62 / 138 to 85 / 155 ms. The fence alone would make that 85 / 655, because each stall then ends in a takeover.

## On nodes

Commit 31e1d70: twelve nodes on one 32-core machine, with TLS and tokens, 55 s of the rush at 10,000 operations/s, and an external checker. The two kinds of stalls shared
one run, and each kill had one. No promise broke, and no client of another region was refused. Times are for those clients, in ms, by second. Without a fault the p99 of a second was mostly 91 or 92.

| fault | seconds | p99 | maximum |
|---|---|---|---|
| Chicago stops 80 ms each second | the first four stalls | 114 to 116 | 137 |
| | afterwards | 91 to 94 | 102 |
| three stop 150 ms every 2 s, within one second | the first two stalls | 185 to 186 | 201 |
| | later seconds with stalls | 108 to 110 | 121 |
| Dallas is killed | the kill | 178 | 195 |
| | down, and rejoining | 91 to 109 | 130 |
| five central regions are killed | the kill | 229 | 248 |
| | down | 126 to 132 | 145 |
| | **restarting and rejoining** | **135 to 1,015** | **1,289** |

The fence matches its simulation. Three results miss their targets:

- The lead began after four stalls of 80 ms, not three. The stalls before it decide a short run's p99.9.
- With three stalling regions, a second's p99 stays 18 ms above the usual. Overlapping stalls would explain it, as commits then need farther voters. That was not checked.
- Five restarts still slow the survivors, now without refusals. The host withheld 92 s of CPU time in that run, and the five cold processes shared the survivors' machine. Catch-up was not separated from those causes.

Delay with jitter, a rolling restart, 40,000/s and separate machines were not part of these runs.

## Changes to the modelled design

- **Peers measure the lag, not the member itself.** The design took a member's lead from the gaps between its own frames. A slow link has no such gap, so
  that could not meet the target for delay and jitter. The age of the latest frame at the receiver covers stalls, delay, jitter, retransmission and a clock that is
  behind. Subtracting the median link removes the receiver's own stalls.
- **Forwarding compares two estimates,** instead of using a threshold of 40 ms. On the reference network they agree. In one data centre forwarding pays at once, and a distant
  region can hold a lead for nothing, because its commits take longer anyway.
- **A fence records the highest position of the whole log,** not of the ballot's horizons. A log's base does not keep the latter, and a higher position only delays the release.
- **A recovering member inherits from every frame,** not from the answers of its quorum. An answer follows the peer's lowest tail, so it is not one report, and a fence
  taken from a later report than the tail could already be released.
- **A limited owner does not resend its plans at once.** The takeover discards them soon afterwards, and they are then stamped again.

I also left out the rule that a fenced voter pushes its last entries, expecting fetches to spread them during the timeout. That held until frames were paced. Peers then
got different last entries, and fetched twice: the longest verdict of 24 single crashes was 175 to 264 ms. With the push it is 175 to 187 ms, and 229 to 243 ms for 24 random sets of five.

The position and the inheritance are safety rules. Both passed the executable model of the design, which is not part of the project: 10 exhaustive searches with fences, and 480,000 random schedules
of 3, 5 and 12 members.

## Weakened rules

Thirty single changes weakened one rule each in the source: six fences or limits, closing on fences, no truncation, no span check, a limit after a later promise, each kind of
inheritance omitted, and so on. The scripted schedules caught 29. The survivor applied another ballot's limit. Its test had read the ballot before the new candidacy was
synced, and so never held an election. The corrected test catches it. After the last change to the fence, 15,600 new seeds of the replication module's random schedules passed.

## Second round: the onset, and three stalling regions

On separate machines, three stalling regions cost 7 to 9 ms and a delayed one 10 ms more than a dead one. The simulation showed the first gap but not the second,
so the second had to lie in the onset, which the simulated runs had left out. On nodes that onset lasted 2 s and had two takeovers, which is 4% of a run.

Each row is one change, in simulated time. Each except the second has a test that fails when its file is reverted.

| change | cause | gain |
|---|---|---|
| No slack for the peers between the usual and the fallback quorum | Slack was the distance to the nearer of the two. With three leads they lie up to 29 ms apart, and the peer that replaces *one* stalled voter was batched for 7 ms. | three stalling: p99 / p99.9 from 96 to 98 / 101 to 93 / 96, against 90 without a fault. Overlapping stalls: 112 to 104 |
| Lag windows of 250 ms, not 1 s | A lead needs two windows. | The lead is set after 0.3 s. **No gain in latency alone,** because of the next row. |
| Seals 550 ms ahead, not 220 | A slow owner's election and first commit outlasted the surrogate's last seal, so the hand-back caused a second takeover. | longest verdict at that hand-back from 119 to under 100. The owner forwards its plans 330 ms longer. |
| A lead for 3 s after one stall that is long enough for a fence | Each of the first two stalls of 150 ms cost every region 100 ms. | On nodes, three slow seconds at the onset instead of four. |
| Lags are recorded while a peer recovers | Five members that return with stalls of up to 120 ms raised the maximum from 125 to between 159 and 195. | On nodes, rejoining members took their streams back with leads of 79 to 218 ms. Its latency was not measured alone. |
| A member that is rejoining or has a lead ranks last as a surrogate | A node that was still applying missed plans took over another's stream, and then stalled. | not measured alone |

The one-stall rule first used the position clocks' lag, so a clock step of 80 ms caused a lead. It now uses the monotonic age of the frames.
I did not extend it to stalls of 80 ms: any long collection would then make a region forward its plans.

`docs/performance.md` at commit 9e396532 has the runs on nodes: 1c8c43bf for the first and the third row, 143ff61c before its rebase for most others, and 4d3582cb, without
these changes, for the last two. Those machines were too noisy to confirm a target of 5 ms. The median second's p99 was 111 without a fault, with three stalling regions (115 before, on other machines), with a
delayed region and with a dead one. Over a whole run, three stalling regions gave 131 against 113, and the delay's first second had a maximum of 382. In the slow run without a fault, the two nodes that I examined
kept their usual decision lag, so the time was lost outside the replication.

The earlier release, on quieter machines and with `bench run`, gave these p99 / p99.9 / maximum: 102 / 109 / 127 without a fault, 104 / 114 / 167 with one stalling region, 107 / 135 / 326 with 0.5% loss, and
367 / 652 / 774 when five lost power. The stall and the loss were not run again. 7,000 new seeds of the simulator passed before the last two small changes (5a84f981). [Rejoining](rejoin-time.md) has its own entry.

## The lead as built

Each member requests a lead from a peer whose frames were later than a commit takes, beyond the lateness of the median link, several times in
the last 12 s, also while it recovered. One stall causes a lead, for 3 s, only if it is long enough for a fence. Lateness that most links share causes none. A member that half of its peers ask takes the highest request, at
most 500 ms. It forwards its own plans to a peer's stream when that gives the earlier verdict.

## Details as built

These rules and values of release 0.4.0 are too detailed for the [manual](../README.md#documentation).

| rule | condition |
|---|---|
| release | It drops the fence when a horizon of b commits more than 300 ms above that position. It drops fence and limit when an entry of a later ballot commits. |
| inherit | A recovering member adopts the latest fence and the lowest limit of its disk and of every report, and syncs them before it votes. An inherited fence withholds all its votes in b. Neither counts among the m. |
| resume | Every member suspects a ballot that has a limit, or fewer than m reachable voters without a fence. |

An owner that resumes may still append below the closed watermark. No member reports such a payload to its listener, and a member
stops if one commits. A false fence only removes one voter for a while. A plan that conflicts with an uncommitted entry of the closed
stream still waits for the election, and so does `through`.
