# Node structure: two state machines, and the plan store as the only checkpoint

## Problem

Every replica handles every plan, on a budget of one core for 40,000 plans/s: 25 µs a plan. A verdict in a shared
zone needs a watermark from every region, so one node that sends its watermark late delays all twelve. A node must
also restart, catch up and be resharded without a second copy of the engine's state.

## Threads

| option | for | against |
|---|---|---|
| One thread does everything | fewest wake-ups | a 10,000-cell freeze or a listing page delays this node's watermark, and so every region's verdicts |
| Sequencer and executor (chosen) | evaluation never delays a watermark; the two halves share only immutable messages | one queue hop each way |
| Engine partitioned over threads | more than one core's worth of plans | the same problem as sharding, solved twice |

These were reasoned, not measured. Plain plans could go straight from the API to the sequencer, saving a hop. They go
through the executor instead, because the hop is hidden in the wait for the next flush, and duplicates, admission
control and routing then have one path.

## Checkpoints

| option | for | against |
|---|---|---|
| Serialize the engine's index | restart is one sequential read | about 1 GB must be copied or frozen while the executor runs; a second format to version |
| Keep counters in the embedded store | no load at startup | about 75 random writes a plan |
| Rebuild from the plan store (chosen) | no checkpoint work at all under load; one format | restart costs CPU in proportion to the live plans |

The engine's state at a position is a function of the decided plans at or below it. So the store is the checkpoint,
and a snapshot for a lagging peer is a range of the store. That makes snapshots incremental: a node that was down for
20 s fetches 20 s of plans, not the state. Backup and resharding use the same property.

## Identifiers

An id has 192 bits: 38 bits of hash of (operator, reference), the 26-bit home zone, and 128 bits of content hash.
With 128 bits in all, the content hash would have 64 bits, and an operator could find two plans with one id in about
2^32 tries and be told that the second was admitted. The reference hash comes first so that one sorted index serves
both lookup by id and lookup by reference.

A position is one 64-bit integer: microseconds and the node's index. The incarnation is not in it, since a new ballot
stamps above every horizon in its log. The exception is a stamp *above* a horizon: two incarnations could stamp the
same plan just above the same bound, while only the first attempt's part had reached another shard. Future stamps
therefore use the microseconds congruent to the incarnation modulo 8.

## Details as built

These rules and values of release 0.4.0 are too detailed for the [manual](../README.md#documentation).

Threads exchange messages through queues. One thread runs all partitions, and another joins while work has waited for 0.4 to 2 ms. The protocol thread never waits for a partition, so a costly
plan cannot delay a watermark. Checkpoints and catch-up have their own threads. A full queue to a peer drops messages, and the protocols send them again.
In a node that falls behind, votes between its partitions overtake the backlog, and no timer acts on a plan that waits only for CPU time.

A partition or reader thread that fails or stalls ends the node, so requests run there in bounded steps. Checks of many or large targets get a quarter of a
thread, in turns by operator, and 429 after 4 s of waiting. An exception in a read-only check fails only its request, with 503.
