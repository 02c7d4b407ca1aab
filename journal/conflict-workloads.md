# Do the heavy workloads hold at 40,000 operations/s?

## Problem

`long-routes` and `bookings` had missed a p99 of 105 ms, `large-plans` had [untraced stalls](large-plans.md#effect-on-the-rush) of 0.5 s from 2.5 million plans on, and one recovery from `slow-node` had taken over 12 s.

## Method

Twelve secure regions, the emulator and the outside generator, which retries at once, shared 32 cores of AMD EPYC. Nodes had heaps of 7 GiB. **Each row is one run, and no answer was checked.** Latencies cover only the plans that were decided.
*Before* is eea0b7e6d, and *after* adds [the shedding of surges](input-backlog.md) and other changes up to 3651b7da8. Each second's safepoints, heap sizes, sync times and stolen time were recorded.

| workload | build | stolen cores | p50, p99, p99.9 | nodes' cores |
|---|---|---|---|---|
| `large-plans`, seconds 30 to 85 | before | 0.78 | 86, 131, 209 | 18.1 |
| | after | 0.13 | 82, 97, 115 | 17.7 |
| `bookings` without the bursting operator, seconds 8 to 34 | before | 0.05 | 84, 115, 351 | 19.8 |
| | after | 0.03 | 84, 123, 164 | 20.2 |
| | an earlier form of after | 0.03 | 84, 115, 132 | 18.3 |
| `long-routes`, seconds 8 to 30 | before | 0.68 | 1,154, 17,507, 21,163 | 21.6 |
| | after | 0.03 | 925, 17,480, 20,803 | 22.1 |

Five more runs, of `rush`, `long-routes` and `bookings`, lost 2.3 to 10.5 cores to the host and collapsed, with either build. No change was made for these workloads.

## Findings

[Later runs](bug-starved-nodes-refuse.md) of `bookings` and `long-routes` did not collapse.

**The stalls did not recur.** From 1.8 to 3.4 million operations, no second of the last build had a p99 above 107 ms. Neither run had a marking cycle or a growing heap, which refutes my guess that the heap outgrows its touched part.
The slow seconds of *before* had stolen time or, twice, syncs of 50 and 117 ms on the shared disk. So the cause of the earlier stalls is still unknown. The p99 of 97 is within 5% of the 93 to 96 that `local-rush` had in other runs.

**`slow-node`** stopped Dallas for 90 ms in every 100, in seconds 10 to 18 of the same runs.

| run | p99 under 160 ms after | under 105 after | attempts without a verdict |
|---|---|---|---|
| before | 6 s | 16 s, with stolen time | 109,000 |
| after | 3 s | 13 s | 157,000 |
| before, in `rush`, with stolen time | 4 s | collapsed later | 118,000 |

In the 10 s between the two figures of *after*, only Dallas's plans were slow, at about 125 ms. That fits a watermark lead, which lasts 12 s, but was not confirmed. The rate of the catch-up was not measured.

**`bookings` misses 105 ms.** Nothing was refused, and a burst's p99 was 4.8 s. Most seconds between bursts had 93 to 101 ms. The five seconds in which a burst drains had up to 184, and single ones 466 and 601. Their slow plans were often those of one region, and young pauses took up to 69 ms.

**`long-routes` collapses without stolen time.** Its first second already had a p99 of 0.5 to 1.2 s, refusals began after 3 to 5 s, and retries then kept the machine saturated. The project's own generator, which does not retry a 429, had measured a p99 of 128 in the median second at 21.8 cores.
That leaves no reserve beside the emulator and the generator. I infer that the start's backlog cannot drain; it was not profiled. The remedy is [less work for plans that cross partitions](replica-path.md).
