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
