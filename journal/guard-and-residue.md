# When to index, and how the residue waits

Figures are from `skyway bench engine` on an overloaded machine; `conflict-index.md` describes it.

## When to index an attempt

| option | cost |
|---|---|
| index on arrival, evaluate at commit | two passes over the plan's buckets, some 85 ms apart, each missing the cache |
| index on arrival, and flag the higher undecided plans when a guard fails | one pass, but buckets need sorted insertion, and a lower arrival scans the undecided plans above it |
| index when the zone closes, in position order | one pass; buckets are append-only and sorted; no flags |

Only the third was built. When a zone closes at a position, every lower attempt there is known, so the guard is final when
it is first evaluated. Watermarks usually arrive before the commit, so the work still hides inside the round trip. The price
is a burst after a stalled watermark: 400 ms of the rush is 16,000 plans to index at once.

The same order lets the engine doom a plan before its commit. A doomed entry is usually still the last of its bucket, so
removing it is a truncation, and a full cell does not accumulate entries.

## Releases

A release leaves the index 5 s after `through` passes it, with any number of shards. The alternative, removing at once and
keeping an overlay for reads in the past, needs a second path through every read. The delay only adds suspects, which the
exact check then clears: 99.4% of the rush is certified.

## A suspect resource

A scan in position order stops once the possible plans alone exceed the limit, because no later plan can have been certified
there. So it is bounded by the capacity, not by the backlog. The plan then waits for the last undecided attempt that the scan
saw. Waiting for the first would wake it once for each holder. Waiting for its direct predecessor would make a chain of all
plans on the cell, with one hop between shards for each link.

The price is that all waiters of a full cell wake together. With one cell of capacity 12 and 15% cancellations, a plan cost
2.2 to 3.8 µs with 500 undecided plans, 5.5 to 7.8 µs with 50,000, and 26 to 33 µs with 500,000. That misses a factor of two.
[engine-hot-path.md](engine-hot-path.md) has the fix.

## Many suspects

In the `percolation` profile a link has dozens of suspects, and each scanned the bucket.

| change | µs per plan, before | after |
|---|---|---|
| one scan computes the worst-case counters; once the plan must wait, one more computes the best case | 70 | 29 to 32 |
| look for an entry's header only after a match, not for every word | 29 to 30 | 28 to 29, within the noise |
| each block of a large bucket records its lanes, and scans skip it | 25 to 26 | 18 to 19 |

## What the property tests found

- A void attempt may share its position with a decided plan. A read at that position waited for it, although `through` had
  passed. Applying a plan now drops the other attempts at its position.
- Instance certificates failed their re-check for plans that add no load, such as a cap or a silent flight. The checker
  ignores recent releases, under which other plans can exceed other limits. It now holds such a plan to its own limits only.
- The first version never certified a plan that crosses shards, because one shard sees only a part. Votes now carry evidence.
