# The memory limit

## Problem

Nothing refused plans when memory ran out, and every replica of a shard holds the same plans. One node with `-Xmx512m` (1108673) took
the rush at 3,000/s and exited with `OutOfMemoryError` just after 1,015,162 live plans and 460 MB of index. I expected it to die again
while loading. It did start, with 412 MB, because a load omits cancelled and excluded plans' entries. That leaves 10% until the next exit.

Reading the arena showed a second limit. Its addresses were signed, so it ended at 16 GiB. A parallel load gave each of its two parts
only every third chunk index, so a node could have run with more entries than it could load, from 10.7 GiB on. Addresses are now
unsigned, and the parts share one counter, which gives 32 GiB in both cases. More would need a wider run word; shards are the answer there.

## What to measure

| option | verdict |
|---|---|
| The heap's occupancy after a collection | Not built. It includes old garbage, is not deterministic, and never falls, because the arena keeps its free runs. |
| Allocated bytes of the index | They never fall either, so a full node would stay full until a restart. |
| Allocated minus free bytes | A free run serves only its own size. At 122,000 plans 20% of the index was free while it still grew. |
| Both | The usage at which the index grows beyond the limit becomes its capacity. Plans fit again 1% of the limit below that. But one new constraint in an emptied index set the capacity to almost nothing, until a restart. |
| Both, in steps (chosen) | Each byte of growth beyond the limit lowers the capacity by at most 32 bytes, and not below the usage. The index is then full at most 1/32 above the limit. |

The count had left out constraints, which are objects, and the unused ends of large tables: a table of exactly 4 MiB takes two
regions of the heap. Both are now included, the constraints as an estimate. The check runs every 20 ms; a plan costs one test of an empty map.

## Who refuses

A committed entry cannot be refused, so a full node must stop the nodes that admit plans for it.

| option | verdict |
|---|---|
| Each node for itself | The others' plans still kill the node with the smallest heap. |
| When a majority is full | Five regions could die first, and then any failure stops the service. |
| When any serving node is full (chosen) | One small heap stops its shard's bookings, but loses nothing, and the refusal names the node. Stopping that node ends it after 10 s. |

Other shards hear the level too, because their plans cross into the full one. An old node drops the rest of a batch at an unknown
message type, so the announcement is the last message of its batch. Old nodes do not refuse.

The status is 429, not 503: clients fail over after a 503, and every region would answer the same. A freeze or an emergency flight
matters more than a booking, so these share the cancellations' reserve of a sixteenth. That reserve is bounded too, because even a
cancellation takes a row.

## Checks

Three nodes with heaps of 512 MiB, 2 GiB and 2 GiB took 3,000 operations/s for 100 s. The small one passed its 67 MB at 120,893 plans and
the others refused within 150 ms. The index ended at 70 MB. `verify` passed, with 140,187 refused plans and none of them saved. The small
node then restarted with 61 MB. All processes were suspended for 28 s in that run, and one node let its peer's level expire and accepted
plans for 250 ms. The reserve covers such gaps. [The soak](scaling.md#thirty-days-of-bookings) reached the limit with a heap of 28 GiB.

## Open

- Plans in flight are not charged in advance. The slack is 15% of the heap, less the working memory; thousands of the largest plans at once could exceed a small heap's.
- A node that was down while larger ones went on may not fit what it missed. It needs a larger heap.

## A restarted peer

The promise check found that a restarted peer admitted reservations for up to a second, until the full node repeated its level. The level is now repeated every
100 ms, which is less than a recovery between regions takes.

## Details as built

These rules and values of release 0.4.0 are too detailed for the [manual](../README.md#documentation).

Every node indexes its shard's *live* plans, whose last window ended less than about 70 minutes ago. The index's limit is 80% of
the maximum heap less 512 MiB, at most 29 GiB. When any serving node reaches it, its whole shard refuses plans as with full disks, and names that node.
A sixteenth above the limit, it refuses all plans but those that free space.
Large plans count while they are in flight, so a burst of them can get 429 earlier. Give all nodes the same heap, and raise `-Xmx` or [add shards](../docs/maintenance.md#change-the-layout) before the index passes 80% of the limit.

A flight of the [rush](../docs/benchmarking.md#workloads) takes 425 bytes, or 300 to 350 from about 10 million on, in each partition that it crosses. `skyway_index_bytes` divided by `skyway_live_plans` gives
your figure. The process needs about 1 GiB beside its heap, and each partition loads 300,000 to 700,000 plans a second at a start.

| Machine | `-Xmx` | Live plans |
|---|---|---|
| 32 GiB | default; `28g` | 48; 62 million |

Two million plans a day, all booked 30 days ahead, barely fit 32 GiB, so use two shards for them.
