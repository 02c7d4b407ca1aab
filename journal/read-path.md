# Heavy reads

## Problem

Every read ran on the deciding thread, and a filtered listing scanned the whole history. Beside 20,000 operations/s, 4 to 16 connections of
listings, large dry runs or occupancy reads from one token raised that region's p99 from 85 ms to 5 s.

## Decisions

| question | options | choice |
|---|---|---|
| Reading the store from another thread | immutable views; a lock around the batches in memory | A lock, held for one block or 2,048 words. Views would end the reuse of the batches' buffers. |
| An index entry | a key for each plan and term; a list for each term and checkpoint | Lists: a flight has about five terms, and the store thread already spends most of its time on one key for each plan. |
| The last 5 s, which have no index yet | decode them for each query; an index in memory; a 64-bit Bloom filter for each plan | The filter: 16 bytes a plan with its position. |
| A large occupancy read | copy the index; slices at one position | Slices of 49 cells and 64 slots, in a fifth of the deciding thread. The engine keeps a position for 5 s. |
| A large dry run | make the evaluator resumable; judge groups of cells | Groups, whose votes combine as those of partitions do. A last slice judges the corridor rule. |
| Fairness | limit concurrent requests; delay each operator by its measured work | The delay. A limit refuses whoever comes last. An idle node delays nobody, so a backup at night is fast. |
| The flights under a closure, in the feed | as of the closure; as of now | As of now. It needs only the engine's index, skips closures that have ended, and finds a flight that was amended meanwhile. A replay can therefore differ from the live feed. |
| A quarantine review | a new kind of write; a cancellation of the quarantined plan | The cancellation. It is excluded, so it changes no airspace, and the order of positions says which review was first. |

## Measurements

All are from one run on a 32-core virtual machine that was running other work: three secure nodes on loopback, the rush at 10,000 operations/s.
They are thread CPU times. **The effect on other operators' p99 was not measured:** the machine's noise exceeded it.

| loop from one token, 10 s | answers | deciding threads, cores | reader and scheduler threads, cores |
|---|---|---|---|
| none | | 0.29 | under 0.01 |
| own listing, 16 connections | 1,536 | 0.27 | 0.22 |
| `status=quarantined`, 16 | 2,242 | 0.25 | 0.19 |
| all plans with content, 16 | 81 MB | 0.32 | 0.12 |
| dry runs of caps on 10,000 cells for 29 days, 16 | 38 | 0.46 | 0.02 |
| feeds from the beginning, 200 | | 0.35 | 0.10 |

The outside audit of that run passed: 1,208,463 plans, 273,257 reports of inactive plans and 33,236 redacted core members.

| call on an idle node with 1.18 million plans, third of three | time |
|---|---|
| an operator's 100 plans; an empty quarantine queue | 9 ms; 3 ms |
| 816 active flights by date | 98 ms |
| clearance of a flight of 10,000 triples, without a wide-area delay | 8 ms |
| inquiry of the busiest cell, 1,340 plans; first 1,000 plans of 1,000 cells | 119 ms; 597 ms |
| alternatives after 100 slots; conversion of a 2.4 km route | 283 ms; 17 ms |
| occupancy with 1,000,000 entries | 2.0 s |
| active plans of the 10,000 busiest cells for 29 days | 3.7 s, close to the engine's 5 s |

## What failed

- The first index decoded each plan and read each replaced plan to learn its operator. I guessed 1 µs a plan. The store thread took 4.7 to
  5.4 µs in all, of which the indexes were about 3.6. A visitor without objects, flat lists, lists of 8 s instead of 1 s, and the operators of the
  last 400,000 plans in memory together brought that to 2.9 to 3.8 µs. They were not timed separately. The indexes still take about half of it.
  Building them after the peak would remove that, but listings would scan meanwhile.
- A feed's replay resolved all closures of a page before any event, ahead of its operator's other reads. 200 replays starved those for over 10 s,
  even after they were closed. A page now ends at 16 closures, and their queries take their turn.
- The first slices were one cell wide for a long window, to keep the entries in order. That probes each tile 49 times.

## Area reads during a shard's outage

A read of several partitions uses one position, and a shard without a majority holds that position still. The working shard's engine discards
a replaced plan after 5 s, and then could not answer there. So a read without a session got 503, although it must answer from local state.

| option | result |
|---|---|
| Keep replaced plans in the engine during the outage | Memory grows with the outage, and a restart still loses them. Reasoned. |
| Read each shard at its own position, and list the difference in `plus` | Fresher, but `plus` grows with the outage, and still needs a scan of the store. Reasoned. |
| **After the engines' refusal, sum the plans from the stores' area index** | Chosen. A healthy read is unchanged. The cost is that of an inquiry, and was not measured. |

A dry run has no such fallback, because its corridor rule needs whole components and not only the plans in its area.

## The shares as built

Listings, feeds, large area reads, large dry runs and conversions are *heavy reads*. A node runs them in short steps, one at a time for each
operator. From 2,000 plans a second it slows them: at 10,000 and above, an operator gets a fifth of a core or 20 MB/s, and all operators
together twice that. Live feed events have a second such share.
