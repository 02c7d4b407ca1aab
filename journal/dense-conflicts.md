# The cost of dense conflicts

## Problem

Every replica decides every plan, so with twelve nodes on one host at 40,000/s, 1 µs a plan is about half a core. In a node under `dense-conflicts`, corridor work
took 28% of the deciding threads, or about 6 µs a plan. In the engine alone it took 46%, and the profile cost 10 to 12 µs against 7 to 9 for the rush.

The goal was the rush's cost. **It is missed:** corridor work fell by about a third, and is still a fifth of a node's deciding time.
The latency target is met. Twelve nodes on a quiet machine had a p99 of 95 ms and no refusal, with 9.9 deciding cores against 8.0 in the rush. That is one unchecked run of 22 s,
without its first 8, and it includes other changes to the node and [its warm-up](jit-warm-up.md#one-connection-limited-the-warm-up).

## Method

The machine was shared, and one build took 8.4 to 13.4 µs. So the figures are shares of the engine thread's profile, over two runs of 1.2 million plans with seed 1.
Equal code differed by up to 1.7 points. Every build gave the same digest of all verdicts and cores.

## Roofline

These are estimates, from 180 ns for a dependent cache miss; we had no hardware counters. About 30% of the plans need the corridor rule. A usual one has three corridors and meets a few clauses.
It needs about eight rounds of misses if each round overlaps (names, bucket, chain, clauses, their rows, two more for the next corridors, reservations), and a few thousand instructions.
That is 2.5 µs, or 0.8 µs over all plans. We measured about 5 before and 3.3 after.

## Changes

| change | share before and after |
|---|---|
| Clauses in a hierarchical grid of hash tables by time, instead of sorted pages by corridor. A lookup had about seven dependent misses for each magnitude of length; a walk now finds its buckets once | the walk: 16.9% to 12.3%. Insertions and the guard: 5.6% and 5.7%, no gain |
| A sparse set instead of four bit sets for a formula's corridors | 6.2% to 5.0% |
| A waiting plan keeps the input of its core search. If all members become active, it runs only that search | woken plans: 16.4% to 10.4%, and 1.1 points more at the first evaluation |
| Reserved corridors are prefetched, and a bucket's lane sums can save its scan | the first evaluation's part: 3.7% to 2.5% |
| Corridor names by a 63-bit hash in a flat table | 2.6% to 1.4%; in a node 1.9% to 1.4% |
| Names are sorted without a stream | 1.2% to 0.8% |
| A heap of primitive keys for unindexed attempts, in all workloads | removals: 3.5% to 1.7% |
| A plan's first constraint is found in an array by handle, not in a hash table | 0.6%, and no rehash of all constraints at once |
| The arena remembers its largest free block; a filter before the corridors of a tile; a cache for all periods | each under 1% of a profile, so no shown gain |

Together, corridor work in a node fell from 28% to 20% of the deciding threads. Other parts of the node changed between those two runs.
With 2.2 million plans, the engine alone took 7.9 and 10.6 µs a plan, and the earlier build, run at the same time, 11.5 and 12.9.

| slots in the shortest bucket | 16 | **64** | 256 |
|---|---|---|---|
| the walk, insertions and the guard | 14.2% | 13.3% | 17.7% |

## Why the kept search is safe

It is kept only if no earlier location had a blocker, and what passed with all possible plans cannot fail later. Its members are all possible plans of the failing
components, with the highest possible reserver of each corridor. If all become active, a new evaluation would build the same input. If one does not, the plan is evaluated anew.

## Wrong guesses and options not built

- We expected the grid to remove 70% of the index's cost, and it removed a fifth. The buckets are heap objects, so reaching one still takes four misses.
- Open addressing by corridor would need one miss less. But rehashing the 20,000 clauses that one corridor may have would be quadratic.
- The grid knows the next start of a clause only to a bucket of the network. So a constraint of weeks visits more blocks than before where no flight is booked.
- A second guard on packed words, without objects, would pass about 60% of these plans. We estimated 3 to 4%, for a second walk to maintain.
- A quarantined plan that had to wait is still evaluated twice, because its later slots may exclude it.
