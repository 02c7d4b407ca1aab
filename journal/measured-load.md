# How does the shard map follow the measured load?

## Problem

A map was only as good as the sample of `init`. `layout change --rebalance` listed 50 pages of stored plans, evenly spaced over 7 days. So a quiet night weighed as much as the rush,
every plan counted in its nearest region, all machines counted as equal, and nobody could tell whether a rebalance was worth a copy of the history.

## The sample

| option | assessment |
|---|---|
| Keep the listing, and weight its pages by their rate | It costs the request path nothing. But a status would decode tens of thousands of plans on nodes that are overloaded, with a token that reads all plans |
| A counter for each zone | It loses which zones share a plan, so it cannot price a crossing |
| A reservoir with exponential decay | One time constant cannot serve both the last minute and the last day |
| **Sampled footprints in levels of age** | Chosen |

Only the last was built. `TrafficMeter` samples about 32 plans a second where a client sends them, so their region is exact. Any other plan costs one random number.
Each of 8 levels holds 1,024 plans, and merges its oldest four into one of the next level. That covers 32 s exactly, and 6 days in all, in about 1 MB.
A node saves the sample every 5 minutes, or a rolling restart would erase the day.

A cancellation is not sampled. Its home zone comes from an id that nobody has checked yet, and an invented zone would fail the command.

## Utilization and speed

Process CPU time includes the compiler, and misses a machine that withholds its processors. `ThreadUsage` therefore adds the serving threads' running and waiting times from the scheduler.
A saturated node waits for its own threads, and would look slow too. So a wait counts less as the node's own running time approaches its processors.

`Calibration` divides each node's last minute by the [cost model's](shard-map.md) estimate of its work, with requests counted where they were received. A ratio of 1.3 to 3 times the median's weights
that node in the search, and so does a different number of processors. Below 1.3 the model's error dominates, and a map would chase it.

## The estimate in `cluster status`

A search always finds a map that suits its own sample better. So half of the sample finds the map, and the other half judges both maps. The search gets a quarter of the usual work,
and runs only if a node uses half of its capacity.

## Measured gain

The map came from the whole rush. The load was a sixteenth of its hubs, sent to the home nodes without steering, and a rebalance by the last minute ran under it. Secure nodes shared a few cores of a busy machine (09309e8b4).
Each row is one run, with 20 s measured before the change and 20 s of a new load after it.

| regions × shards, operations/s | busiest node over the mean, before → after | its cores | gain by `cluster status`; by the change's model | `verify` |
|---|---|---|---|---|
| 1 × 4, 4,000 | 1.27 → 1.07 | 0.30 → 0.25 | not estimated; 33% | passed |
| 1 × 4, 4,000, whole processes | 1.27 → 1.09 | not comparable: the compilers still ran | 29%; 31% | passed |
| 1 × 4, 4,000 | 1.21 → the second load did not start | | 32%; 38% | passed |
| 3 × 3, 6,000 | 1.49 → 1.46 | 0.39 → 0.36, and all nodes fell by as much | under 10%; 15% | not finished |

**The gain is about 15% where the model promised 30%, and none in the last row**, whose second load also had 45% of exclusions. The model's figure is that of the busiest period at 7,000 plans a second and shard, seven times these rates,
and the change judges a map by its own sample. A gain in latency was not measured. A run of 48 processes sent no load, through an error in my script. The weighting of slow nodes has only unit tests, and one idle node that shared its
core with two busy loops was reported as 2.9 times as slow.

These changes, and one more at 5,000/s on nine nodes, left no operation unanswered. In that one, which was not verified, a second's p99 was 88 ms before the change, at most 251 ms during the copy, and at most 346 ms afterwards.
In the others it reached 0.3 to 0.9 s during the copy, on saturated cores.

**A mistake.** My first figures after a change came from the same load. `bench run` keeps the map of its start, so the old nodes still received the requests.

## Independent test

A tester (a model) ran three secure regions of two shards under six writers. It interrupted a rebalance during the copy, killed a node, and ran the command again.
All 3,702 verdicts were unchanged in the final listing, no cell was overloaded, the digests were equal, and the slowest plan took 5.1 s. Statuses and dry runs worked with no sample and with a paused node.

| fault | fix |
|---|---|
| A node that had just restarted counted as 1.7 to 2.6 times as slow, so a rebalance after a rolling restart would have starved it | A node's speed counts from its third minute |
| The saved sample had no checksum. One wrong zone in it failed a rebalance with `Index 1966445568 out of bounds`, until it aged out | The file is gzipped, and dropped if its checksum differs |

Not changed: a node that is down contributes no traffic to the map. `--partitions` without any sample replaced a balanced map, which was [fixed later](bug-partitions-replace-balanced-map.md).
