# How does load follow capacity?

## Problem

With 17 shards the busiest node had 5 times the mean's requests, and machines differ by a factor of 2. Two or three machines set the p99 while the others were half idle.
A node gave up work only when it was 1.5 s behind, and then all of it at once, to one neighbour.

Most of the imbalance lies between regions: Dallas sends 27% of the rush, or 3.2 times the mean. So a region's other nodes can absorb a slow machine, but not a busy region.

## The signal

| option | assessment |
|---|---|
| Utilization | Not built. A machine with two cores saturates at 1.55, or at 0.5 if its host withholds time |
| The queueing delay of admission control | It includes an idle thread's sleep of 10 ms, so it shows only an overload. It is the signal's lower bound, less those 10 ms |
| **The time from an entry's posting to the end of its step, plus the mean lateness of the protocol thread** | 0.2 to 0.5 ms on an idle node, 2 to 4 ms with two busy nodes on one core, and then tens |

`DelayMeter` takes the median of seven windows of 100 ms, so one stall moves nothing. Each batch between nodes carries the result, and only a delayed node probes others.

## Designs

| design | relieves the node of | costs a moved request | starts at |
|---|---|---|---|
| **Steering to the region's other nodes,** by the header `Skyway-Steer` | TLS, HTTP, parsing, validation, the reads of targets and cores | 7 ms | 4 ms |
| **Steering to the shard's nodes in the nearest regions** | everything but the entry | a round trip, 40 to 60 ms | 12 ms |
| **Handoff** by the nodes themselves, of plans and votes | stamping, sending and the wait in its queue | the same round trip, and a second node's CPU time | 25 ms |
| Relays | at most half of the sending | | not built |

Each is one `ShareController`. A header holds shares, not one node, because the whole of Dallas's requests overloads Denver. A client sends 4 ms of requests to one node, so that they still share packets.
A vote is requested from the other region in addition to the slow node's push, so a wrong choice costs no time. Parts stay with the slow node, whose watermark lead already redirects them.

**Passing the whole submission to its home node** would save an amendment one hop. It was not built: the home node would read the targets again, which is the work that steering removes, and a load balancer's clients already lose under 15 ms.

## What forwarding costs

Three regions of three secure nodes shared 11 cores, with a 6 ms flush and the rush at 9,000 operations/s. Runs of 9 s alternated, with at most 0.3 core stolen. They were not verified.

| routing | p50 | p99 of each run | API, deciding and protocol cores of a node with 700 requests/s |
|---|---|---|---|
| to the home node | 63 | 71, 71, 73 | 0.09, 0.115, 0.095 |
| to a random node, so two thirds are forwarded | 70 | 82, 84, 86 | 0.09, 0.123, 0.113 |

So a forwarded request costs both nodes together about 55 µs, mostly for its packets, and the receiver's API threads take about 70 µs more for each further request. A node that steered 98% of 1,900 requests/s to
its region went from 0.13 to 0.05 core in its API threads, and its other threads stayed the same.

## Each design by itself

**Nine secure nodes on 11 cores,** at 16,000 operations/s with the first controller. The busiest had one core, and was stopped for 4 of every 6 ms, which left it little more than its entries need.
Each design had one unverified phase of 15 s. The figures are the p99 of all plans in its three intervals of 5 s.

| nothing moves | inside the region | to other regions | handoff | all three | no slow node |
|---|---|---|---|---|---|
| 135; 5,100; 379 | 108; 110; 124 | 114; 2,497; 164 | 1,607; 736; 644 | 95; 615; 150 | 79; 77; 73 |

Three later runs with two nodes on one core decide nothing. In one the core was hardly saturated, and all cases had 80 to 610 ms. In two, other work on the host delayed everything by seconds.
**So the designs' ranking is not established.** All three stay, because each reaches load that the others cannot: a region's spare nodes, a whole busy region, and clients that ignore the header.

**48 secure processes on one host of 32 cores,** with 2-core options and the rush at 20,000/s (93946050). The busiest node had two cores of its own, and was stopped for 4 of every 6 ms in the slow phases.
Phases of 15 s alternated in one unverified run. Each figure is the p99 of all plans in one of a phase's last two intervals of 5 s.

| phase | p99 |
|---|---|
| no slow node, nothing moves; everything enabled | 137 to 199, once 310; 158 to 196 |
| slow, nothing moves | 243, 462; 707, 308; 353, 328 |
| slow, steering inside the region | 426, 240 |
| slow, steering to other regions | 185, 216 |
| slow, handoff for clients that ignore the header | 204, 217 |
| **slow, all three** | 260, 192; 193, 258; 227, 180 |

**Both targets are missed:** 110 ms, and 20 ms more with the slow node. The nodes used 24.4 cores, and with the generator and the kernel the host was full. Twelve nodes use over 3 cores at 1,000/s.
The first 200 s went to the compilers, and the first phase is omitted. With random routing the same host collapsed, to a p50 of 5 to 12 s. The node with its own cores then had a delay of 2 ms, so
I take the host's CPU time for the cause, but did not record the generator's lateness. The slow node's other threads took 0.09 core more, probably for the signals.

**A second attempt** started 48 such processes on 28 cores, with a warm-up of 70 s, and sent the full rate after a ramp of 8 s from the other four. Both builds were saturated from the first second, so the p99 was infinite in every interval.
It was one pair, with 0.1 to 1.0 cores stolen.

| build | measured seconds, after 60 of load | answered | nodes' cores: all; deciding; protocol; compilers | p50 of the last 15 s |
|---|---|---|---|---|
| 603c0b44 | 90 | 61% | 27.5; 7.9; 6.9; 4.4 | 1.3 to 1.9 s |
| with the limit on parts | 120, of which 15 with the slow node | 70% | 27.7; 7.4; 7.0; 0.5 | 0.3 to 0.4 s |

The second build's 2.34 million plans passed `verify`. Its compilers had finished earlier, so the pair does not show the limit's gain. Confining groups of nodes to four cores made no clear difference.
My mistake was to leave the compilers no reserve: the first attempt gave them 200 s. **The target remains missed.** The deciding and protocol threads alone take 0.3 core a node.

A verified run on six nodes stopped one for 120 of every 160 ms, and killed the node to which it handed off, once with steering and once with random routing. All 53,900 acknowledged plans passed.

## Relays

A search over the reference delays gives the fewest peers to which an owner must send itself, if each other peer gets the entries through one of those, 3 ms later.

| condition | Dallas | range of the regions |
|---|---|---|
| no commit and no watermark is later | 6 of 11 | 5 to 8 |
| all stay within the slowest region's 85 ms | 3 | 1 to 5 |

Sending is about 35 of a request's 185 µs on a small machine, so the first row saves the owner 9%. The relays pay as much, and each becomes a further node whose stall delays five regions.
Steering moves all 185 µs, and needs no change to replication.

## Wrong guesses

- **The first controller raised a share while the other node had under half of the delay, and lowered it once that node had more.** In a model of two queues with 0.5 s of feedback latency, two nodes at 97% of their capacity swung between
  0 and 27%. One error term for both directions, the node's delay over the target plus 1.5 times the other's, holds 9%. It also ended steering between equally starved nodes.
- **When all twelve machines were overloaded, a third of the plans were still steered,** probably because delays swing and a node that has shed its load looks idle. The group's delay is now the lower bound of each member's.
- **One overloaded partition handed off the plans of the node's other partitions.** `LaggingNodeTest` found it. A node now hands off its own plan only if that partition has a queue.
- Shares were rounded down, so 1% of the plans stayed with a node that was seconds behind, and set the p99.
- **Shares ended between a node's checkpoints,** so each one began with a queue. In the model, a burst of 1.5 s in every 5 delayed 6 to 8% of the requests by over 30 ms. After a second increase within 15 s, shares now fall at a fifth of the rate. With a quarter and a tenth, the model gave 0 to 1% for nearly the same moved share. That was not measured on nodes.

## A costly plan and the messages between shards

The first worker decoded every batch, and the first deciding thread owned the sockets. So with several partitions, a long step delayed the requests and votes for all others: by its whole 100 ms in `ShardPacingTest`.
On processes the effect was small, because steps are short: beside plans of 64 caps, forwarded reads had a p99 of 16 to 27 ms, and direct ones 10 to 28. The receiving thread now decodes a batch, and a node with several deciding threads has a thread for those sockets.

## Tests of other changes

A tester (a model) ran three regions of two shards, and replayed every verdict.

| schedule | result |
|---|---|
| 90 orders in regrouped, concurrent batches with different limits, while three nodes are killed (`test_flight_batches.py`) | Each booked once |
| A rebalance while one node is stopped 70% of the time, then a kill | 3,993 verdicts were right. The rebalance reset two partitions a shard to one; it now keeps them |
| Inquiries and operators' listings around midnight, for plans of several zones and non-ASCII operators | All 4,636 entries matched the full listing |
| Clocks: a minority a day ahead or an hour behind, one shard 240 s ahead or 200 s behind, a bare majority with one 3 s ahead | 3,501 verdicts were right, the slowest took 1.0 s, and no ended flight was admitted. The step of 240 s refused 16 to 25 plans |

Of 1,070 simulator seeds at four commits, one ended in a layout change's timeout before the successor's clock was followed. Two waited for shards that were over 10 minutes apart.

## What remains

- The signal now includes stalls, and a node hands off its own plans as [whole submissions](stalling-nodes.md).
- [An overloaded shard](bug-overloaded-shard-collapses.md) now limits its parts, but not in time for a sudden large step.
- No node can pass on its entries. A machine that is too slow for those alone only stops serving clients.
- The national corridor network gives one shard 8% of all plans, and a link to every other shard. Unawaited votes and pings take about 30 packets a second on each used link, in each direction.
- gRPC and the Python client do not follow the header. Their plans move only by the handoff.
- A node that is slow by stalls steers to its region although that cannot help.
- The bottleneck line of `cluster status` did not name a node that was stopped 70% of the time and steered its clients.

## Independent test

The outside checker sent `dense-conflicts` at 500/s to three regions on three shared cores, and ignored the header. Dallas was stopped for 120 of every 140 ms, and its handoff share reached 100%.
Meanwhile another region was killed, restarted, paused or cut off, or Dallas itself was cut off. All eight runs passed: six with two shards, and two with one, of which one was secure.

In three alternating pairs with two shards, the p99 was 2.9, 3.4 and 2.1 s, against 2.9, 2.2 and 2.4 s before the handoff existed. So it shows no gain where a whole region is stopped and its neighbours fail.
In two other runs the median was 3 to 4 s for several seconds after the killed region's restart. Other work shared the cores in one of them, and the three pairs did not repeat it.
