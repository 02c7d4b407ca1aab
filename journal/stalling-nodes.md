# What a stalling node costs, and where its plans go

## Problem

On [unselected machines](time-table.md), hosts withhold 0.5 to 2 of a node's 4 cores, in stalls of up to 150 ms. Plans that were proposed again made up 27% of the slowest at 60,000/s, and forwarded ones 76 to 88%.
The target was a p99 of 130 ms with two starved machines of twelve, against 217. **It is missed in simulation:** 133 to 152 for clients that follow steering, and 147 to 225 for those that do not.

## Method

`StallLoad` runs the production replica on twelve regions of the reference network, in virtual time, with the rush's share for each region (Dallas 27%), 1,000 plans a second and two partitions. 2% of the plans conflict with the one before.
It adds an API thread, and clients that can follow steering. A *starved* node's threads stall independently, for log-normal times of at most 150 ms: "30%; 6" is 30% of the time, with a median of 6 ms. All other threads stall 5% of the time, with a median of 1 ms.
The model has no CPU limit unless stated, so it shows no gain from taking work off a node. Without stalls the p99 is 88. Times are in ms, and each cell is one run of 20 s with seed 1, unless a table says otherwise.

## 1. Why a stall cost 300 ms more than its length

Peers fence a stream when it is 60 to 75 ms late, and its owner learns that a one-way delay later. I had expected the takeover to drop the entries that were in flight when the stall began. But those had their votes.
**It dropped the plans that had queued during the stall,** because the owner stamped them on waking, in a stream that could commit nothing more. They could not be proposed again before the surrogate's first commit ruled them out, since the lowest attempt counts.
The first retry was also never forwarded, so after a quick hand-back it was stamped 550 ms ahead.

| option | assessment |
|---|---|
| A later fence | It slows every real crash |
| A fence that the owner can revoke | It changes a safety rule |
| Propose again when the limit is known | The second attempt still waits for the first one's outcome |
| The owner starts the election itself | It sees the fences no earlier than its peers do |
| **The owner forwards from its own stall until a majority has answered without a fence** | `TakeoverPredictor`. No message changes |

Each row adds one change. The first five columns are the longest verdict; the recipient is the node to which Dallas forwards.

| | Dallas stalls 70 | 100 | 150 | Dallas is killed | the recipient is killed: p99 | all twelve pause 1.5%; 50: p99; p99.9 |
|---|---|---|---|---|---|---|
| before | 141 | 430 | 440 | 190 | 529 | 227; 470 |
| the prediction | 180 | 210 | 440 | 190 | 529 | 188; 367 |
| peers do not count as late for the node's own stall | 180 | 210 | 250 | 190 | 529 | 182; 242 |
| forward again when the recipient is silent, and forward the first retry | 180 | 210 | 250 | 190 | 196 | 182; 244, and the maximum 333 instead of 462 |

The second row surprised me: after 150 ms every peer looked dead, and its echoes overdue, so the node had nowhere to forward to. The last row's two changes were not measured apart.

On twelve machines at 75,000/s, a collapsing group dropped one attempt in twelve. I could not tell how many were copies, but overloaded peers fall silent without having lost anything. So no copy is forwarded while a majority reports a delay of 20 ms.

**The cost** is in the first column. A stall of 60 to about 75 ms causes no takeover, but the node forwards for one round trip, which adds 35 ms. Its own fence timeout would be a poor guess of its peers', because it includes its own stalls.
A stall now costs its length plus one forward. Entries of the last few milliseconds before it, which the pacing had not sent yet, still wait for the takeover. So do parts of crossing plans that a woken node appends.

## 2. Why forwarded plans were slow

Mostly because only stalling nodes forward: the share among the slowest is selection. A forward itself needs 82 to 100 on this network, against 59 to 85 without one. Dallas's took 103 instead of 89:

| change | median: Dallas; Miami; Seattle and Boston | |
|---|---|---|
| before | 103; 107; 110 | The commit waited for the partition's idle interval of 10 ms, as another region's does |
| **the recipient's commits are passed on like the node's own** | 98; 102; 104 | |
| and all peers send their votes every 2 ms | 95; 98; 100 | Rejected: up to four times the frames, for a node that is short of CPU |

## 3. Do leads help?

p99 of all plans, and in parentheses of the other regions' plans, after the changes above. Clients ignore steering.

| starved | before | leads as they are | no leads | 200 ms once a lead exceeds 40 | no lead after a single stall |
|---|---|---|---|---|---|
| Seattle, San Francisco: 30%; 6 | 191 (112) | 173 (107) | 157 (125) | 174 (107) | 173 (107) |
| Dallas, Miami: 25%; 4 | 159 (101) | 147 (101) | 143 (102) | 147 (101) | 147 (101) |
| Denver, Chicago: 40%; 10 | 245 (105) | 225 (106) | 203 (127) | 264 (106) | 222 (106) |
| Los Angeles, Minneapolis: 30%; 6 | 174 (100) | 164 (100) | 150 (107) | 169 (100) | 163 (101) |
| six regions: 20%; 4 | 168 (108) | 159 (108) | 161 (123) | 160 (108) | 161 (110) |
| all: 15%; 3 | 147 | 147 | 147 | 148 | 147 |
| all pause 1.5%; 50 | 188 | 169 | 166 | 167 | 164 |

**A lead moves about 20 ms from the other regions to the slow one,** whose plans set the p99 of all. So without leads that figure would be up to 22 lower. They stay as they are: a slow minority should not slow the others, and clients that follow steering leave the slow node anyway.
I had expected a long lead to be free for a node that forwards. It is not, because a plan that has used up its forwards, or has no prompt peer, is stamped at the lead.

## 4. Steering never saw stalls

Its signal was the median of seven windows, so that one stall moves nothing. Recurring stalls moved nothing either: no row above steered, at a threshold of 12 or 24 ms, although a starved node's own p99 was 167 to 301 and the detour takes 99 to 123.
The signal is now that median, plus twelve times the windows' mean excess over it in the last 4 s, without the three highest. Peers report the same sum, so a node does not steer to one that stalls as much.

| p99 of all plans, with clients that follow steering | before | threshold of 6 | 3 × the mean | 6 × the mean | 8 × the excess | **12 × the excess** |
|---|---|---|---|---|---|---|
| Seattle, San Francisco: 30%; 6 | 172 | 170 | 157 | 147 | 155 | 147 |
| Dallas, Miami: 25%; 4 | 147 | 146 | 147 | 141 | 146 | 152 |
| Denver, Chicago: 40%; 10 | 226 | 139 | 136 | 135 | 135 | 135 |
| Los Angeles, Minneapolis: 30%; 6 | 164 | 163 | 158 | 136 | 157 | 146 |
| six regions: 20%; 4 | 161 | 159 | 161 | 158 | 161 | 161 |
| all: 15%; 3 | 156 | | 156 | 157 | 157 | 157 |
| all pause 1.5%; 50 | 163 | | 163 | 163 | 163 | 162 |

The second column had 2 s less of warm-up. A multiple of the mean is best here, but real hosts also delay every wake-up by milliseconds. That raises the mean without a tail, and a detour of 45 ms does not pay for it: on twelve machines, steered plans had a median of 147 against 101 for all.
The second row shows the margin, where steering gains nothing and raises the node's p90 from 122 to 134. **The weight comes from this model alone,** and should be checked on separate machines.

## 5. A node whose deciding is behind

The [handoff](load-spreading.md) sent single calls to another region. Its share took over a second to rise, the lagging thread sent the calls and read the answers, and an amendment or an exclusion needed two round trips.

| option | assessment |
|---|---|
| File locally, and also ask a peer for the verdict | About 15 ms faster than the next, but a second path for redaction, and the node keeps all its work |
| **The read worker sends the whole submission** | One new request. `RemoteCalls` already has the failover and the rule for "may have saved" |
| The API thread proxies the HTTP request | It would avoid two more threads, but needs a client, credentials and limits of its own |

`HandoffPlanner` compares each partition's backlog with the detour every 5 ms, so the choice needs no controller. A backlog must have lasted 70 ms, by when peers have reported one that they share. A plan that the peer refuses is filed locally, so every refusal keeps its meaning.

| three bursts in 12 s, in which deciding needs this share of its thread | p99 before | after | the slow nodes' p90 |
|---|---|---|---|
| Dallas, about 130% for 1 s | 346 | 139 | 227; 118 |
| Dallas, 200% for 0.5 s | 314 | 121 | 240; 117 |
| Dallas and Miami, 120% for 2 s | 530 | 153 | 218; 118 |
| Dallas, 100% for 0.5 s | 123 | 126 | 93; 96 |
| all twelve, 130% for 0.7 s | 336 | 336, and no handoff | |
| no bursts; only the deciding threads of Dallas and Miami stall, 70%; 20 | 236 | 235 | 192; 190 |

**It helps against a backlog, and not against stalls,** which end before a detour would.

## All changes, on a seed that chose no constant

Seed 2, 15 s, and clients that follow steering: p99; p99.9.

| | before | after |
|---|---|---|
| Seattle, San Francisco: 30%; 6 | 173; 258 | 147; 192 |
| Dallas, Miami: 25%; 4 | 130; 172 | 133; 163 |
| Denver, Chicago: 40%; 10 | 256; 371 | 136; 164 |
| all pause 1.5%; 50 | 193; 429 | 155; 209 |

**No gain was measured on processes.** Three secure regions at 4,000/s passed the outside checker while Dallas stopped for 150 ms every 4.3 s. The p99 of the seconds with a stop was 203 to 289, and the maximum 365. The old build was not run beside it.

## What stands in the way

A client that ignores steering meets its node's stalls at the API thread twice, and at four more steps. A handoff replaces those four by four others. At 30%; 6, each costs 4 ms on average, and that node's p90 is 167.
With 9% of the plans, that is the p99 of all. Only fewer wake-ups on that node, or a client that leaves it, can lower it.
