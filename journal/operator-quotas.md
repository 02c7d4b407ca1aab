# Quotas of memory and airspace

## Problem

One ordinary token booked 570 km² for 30 days in 4 minutes, and filled a small node's index in 8. Then every operator got 429.

## Memory

Each row holds 64 bits of the SHA-256 of its operator, which name an account. An account counts rows, entries and tile constraints, and gets that share of the used
bytes. A fixed share would refuse a large operator on an empty node. So an operator may hold three times what is free: the largest holder is refused
first, and room remains for all others.

The first version failed its test: the node became full before the offender reached its quota. Its plans filled 625 periods alike, and the blocks that
their growing hash tables freed were rarely reused, because runs were cut from the newest chunk. Giving each table its own load limit, 40 to 71%, and
counting freed memory half did not suffice. Cutting runs from freed blocks first did. The three changes were not measured separately.

## Airspace

| option | assessment |
|---|---|
| a limit on an operator's unit-triples | rejected: the offender's 570 km² are 3.9 billion, and an operator with all flights of 30 days has 5.4 billion |
| a limit for each cell | not built: it needs a counter for each operator and cell, and a real hub is full too |
| **a tenth of each zone, counting only plans of more than 1,000 unit-triples** | chosen: ordinary flights need no zone data, and are never refused for it |

## Cost of a request

`RequestCost` charged for zones and triples, but the engine's time follows buckets. With a plan of the rush taken as 8 µs:

| plan | measured | charged before, without its bytes |
|---|---|---|
| 9,919 cells in neighbouring tiles | 600 | about 95 |
| one cell for 10,000 slots | 34 | 20 |
| a freeze of 10,000 scattered cells | 1,100 | up to 500 |
| a noise cap of 9,919 cells for 28 days, over the rush | up to 5,500 | 3 |

It now counts buckets and tiles, and `RequestCostTest` holds these shapes within a factor of two.

## Limits

- Only a plan's home partition checks its quotas, and plans in flight are not counted.
- Five plans can still close one cell for 30 days, and small plans are limited only by memory and admission.
- A thinly booked entry takes about 2.5 times the memory of an entry of the rush, but counts the same.
- A cancellation is not charged for the size of its targets.

## Details as built

These rules and values of release 0.4.0 are too detailed for the [manual](../README.md#documentation).

An operator above a quota gets 429, except for cancellations, emergency flights and amendments that add nothing.

| Default quota | Limit |
|---|---|
| Memory | Three times the node's free memory, and at least a sixteenth of its limit, divided among its partitions |
| Airspace in one zone | A tenth of its default capacity over 30 days. Only plans above 1,000 unit-triples count |
