# Overload control

## Problem

Every replica handles every plan, so load admitted anywhere queues everywhere. A node must refuse early enough to keep
latency bounded, refuse those who cause the backlog first, and refuse nothing during the 0.4 s stall of a takeover.

## Options

| option | result |
|---|---|
| Bound the undecided plans | Not built. A takeover at 40,000/s leaves 16,000 undecided plans, so a bound that spares it allows 0.4 s of standing queue, and far more on a slower machine |
| Refuse while the executor's queue delay exceeds 300 ms, but let each operator and zone keep 8 plans | The baseline. A cold cluster at 20,000/s reached a p99 of 30 to 41 s while refusing under 3% of plans: hundreds of operators and zones each kept their 8, and delay outside the executor was not seen |
| A limit on waiting plans that follows queueing delay, starting after 400 ms of congestion | Healthy regions answered 429 when five others rejoined ([failure-latency.md](failure-latency.md)) |
| **The same, starting after 1 s of congestion and 400 ms of delay** | No refusal in those runs. The price is a longer first backlog in a real overload |

The signal is the shortest executor delay in each 50 ms, or the median stream's watermark lag beyond its round trip.
The median ignores a failed minority. A limit on waiting plans, unlike a rate, slows admission by itself as the delay
grows. Every node starts from the group's whole backlog, so the nodes with the most traffic reach their limit first.

Fairness uses the rule of shared-buffer switches: an operator or zone may hold at most twice the room that is still
free. One noisy source then fills two thirds of the limit at most, and no shares have to be computed.

## Evidence

`AdmissionControlTest` drives the controller with a model server. At twice its capacity it keeps over 90% of its
throughput, returns to the plain round trip after the load drops, and refuses only the noisy operator or zone.

A refusal comes after the plan is parsed, so it costs most of what the API spends on an accepted plan. Refusals do not
help when the API thread or the whole machine is what is saturated.

## On separate machines

Twelve machines of 8 cores took 25,000 or 30,000 operations/s of the rush, and a burst on top for 15 to 20 s. They sustain 60,000/s and
not 80,000/s (about 50,000/s in the first row's build). Each row is one run. The model server had hidden three faults.

| state | offered | answered, reads included | what went wrong |
|---|---|---|---|
| Retries fixed (see below) | 115,000 | about 62,000 | Slow nodes lagged beyond 1.5 s and answered 503. Refusals went on for 10 s after the drop. |
| With the group's limit | 130,000 | about 65,000 | The busiest node's one API thread saturated, and 8% of the burst timed out. |
| With HTTP/2 connections spread over the API threads | 130,000 | 62,000 to 75,000 | Nothing: only 429s, and normal within a second of the drop. |
| The same (d2b5f02) | 160,000 | 58,000 to 72,000 | Admitted plans took up to 5 s in the first 7 s, and the busiest node, at 43,000 requests a second, also answered 503. |

**Retries.** A proposal counted as lost if its entry was not seen within 300 ms. An executor that lagged by that much therefore proposed every waiting
plan again: 252,000 duplicates in one kill-five run, each of them work for all regions. The timeout now includes the queue delay, which left 670.

**Unequal nodes.** Each node limited only its own clients by its own delay, so the fast nodes admitted more than the slow ones could apply.

| option | result |
|---|---|
| Follow the worst peer's delay at all times | Not built. One cold or degraded node would cause refusals everywhere. |
| Use the worst peer's delay as the controller's input while limiting | Not built. A window limit slows admission by itself only when the delay is the node's own. |
| **Each limiting node announces its limit, scaled to a node without delay. Once half of the group limits, all obey the lowest.** | In `GroupLimitTest`, with speeds from 40 to 75, the group decides over 90% of the slowest node's capacity. Five slow nodes limit nobody. |

The price is that one slow node can hold an overloaded group at its own speed, down to a quarter of the peak, until its delay passes 4 s.
The controller now also runs on the clock, and no longer on the sequencer's reports, which wait in the queue that it controls.

**A noisy hub.** At 26,000/s from one hub, no other region was refused. 6% of the rush's plans in the hub's region were; the summary does not
tell how many of those were the hub's own. At 48,000/s the fairness rule fails: refusing 36,000 plans a second took so much of that node that its limit
was too small even for the independent plans. The next step is to refuse a noisy operator on the API thread, before the executor. A noisy
operator across many zones has been tested only against the model.
