# What a request costs the node that receives it

## Problem

The busiest region takes 27% of the requests. Each cost it about 32 µs of the API threads and 15 more of the partitions at 12,000/s, and 21 and about 8 at 25,000/s, against a roofline of 10.
The goal was half. **It is missed: the API threads take 0.8 to 0.9 of their time, and the partitions about 0.98.**

The fixes since 0.4.0 were not the cause. Side by side at 8,000/s, 0.4.0 and 4983c1d4 took 36.2 and 36.3, 38.5 and 39.3, and 36.8 and 37.6 µs of the API threads, and the same of the partitions.

## Method

Two secure nodes of one region ran **at the same time** on four shared cores, each with its own generator of the same rush over HTTP/2, because the host's speed changed by a factor of two within the hour.
Old is 4983c1d4, and new is that commit with only this entry's changes, the rejected table of zones included. Figures are µs of thread CPU time for each operation, in three windows of 4 to 6 s after 40 or 45 s of load. At most 0.04 cores were stolen.

| generator, rate | API threads, old | new | ratio | partitions, ratio |
|---|---|---|---|---|
| outside, 6,000/s | 63, 72, 70 | 58, 57, 58 | 0.84 | 0.98 |
| outside, 5,000/s | 81, 86, 83 | 71, 72, 71 | 0.86 | 0.98 |
| `bench run`, 4,000/s | 76, 79, 80 | 69, 73, 73 | 0.92 | 0.98 |
| `bench run`, 8,000/s, without the last change below | 40, 38, 41 | 36, 35, 36 | 0.89 | 1.01 |
| `bench run`, profile `mixed`, 2,500/s | 96, 98, 112 | 88, 98, 100 | 0.93 | 0.99 |

Four more runs overloaded the four cores while the code was compiled, so their nodes refused different shares, and they compare nothing. Their API ratios were 0.5 to 1.2. Alone at 25,000/s, one pair took 20 to 22 µs
and 18 to 20, and a second pair, which lagged behind its schedule, 27 to 30 and 27. The outside checker passed the second row, and `skyway verify` the last one and two overloaded runs. Nothing here ran on twelve regions.

## Changes

The gains are from the profiles of the first row, in percent of the old API threads' time. Parts that did not change were also 10 to 20% lower in that profile, which may be noise or a smaller working set, so **these overstate the sum.**

| change | part | old | new |
|---|---|---|---|
| Our own HPACK decoder. It checks a field once, fills an array instead of a map, and finds a resent token by its encoded bytes, so the token's string keeps its hash | HPACK, head and token | 15.1 | 7.8 |
| A request that arrives whole, and an answer that the socket takes at once, reserve no memory. They took the node's one lock four times | budgets and an exchange's end | 3.4 | 2.0 |
| Our own HPACK encoder, and a batch's buffer sized by the last one | response frames | 3.6 | 2.5 |
| Names, cells and times are matched a word at a time, inside the one parser | parsing | 10.0 | 7.0 |
| Occupancy entries are written without an object, and ids eight digits at a time | JSON of answers and verdicts | 4.9 | 4.1 |
| The quota check hashes no operator while nobody is near a quota; one reused array for the footprint's size; no streams for an amendment's original id | partitions | | about −2% of them, within the noise |

In a loop, parsing took 2.8 to 3.0 µs before, and 1.8, 1.9 and 2.8 after. Both builds gave equal ids, encodings, zones and messages for 339,000 plans, two thirds of them malformed. `HpackTest` compares both codecs with Netty's on mutated blocks.

**Differences in behaviour.** A complete small request is no longer refused at its head when its operator's unsent answers fill the quota; its answer is charged as before. `Content-Length` headers must be equal as text.
Response headers other than the content type are not compressed, which adds a few dozen bytes while a node steers.

## Packets and system calls

Answers already shared one record and one write for each pass and connection, so nothing changed. At 3,000/s on one connection, with a round trip of 60 ms between two regions, the API threads made 0.43 system calls for each request:
0.054 sends, 0.09 reads, 0.11 polls, 0.12 sleeps and 0.054 wake-ups of other threads. Packets and bytes were not counted.

## The generator

| change | gain |
|---|---|
| It writes a tick's frames into one buffer. Netty's connection handler also visited every open stream at each change of writability, so a late generator became later | 41 to 46 µs an operation became 32 to 36 at 25,000/s, in one pair |
| The dispatcher, which runs ahead of the schedule, encodes the requests | it moves 29% of the sending thread's profile; not timed alone |
| both, side by side | 141 to 151 became 113 to 122 in the third row |

A fifth of what remains is ZGC, a fifth the workload, and a tenth Jackson's data binding of answers. My first change of its congestion control reused a buffer that the first connection consumed, so later connections failed; see `NodeConnectorTest`.

## gRPC and coordinates

One run, side by side, on nodes without other load. These rates are so low that wake-ups and compilation dominate, on a slow host.

| call | change | µs, old | new |
|---|---|---|---|
| unary `SubmitPlan`, 1,000/s: API threads | The answer ran on the next event loop in turn, which then woke the connection's. Reservations are checked for unknown fields without reflection | 492, 371 | 391, 313 |
| streamed | the same | 396, 403 | 386, 340 |
| 340 reservations, 30/s | the same | 2,640, 2,550 | 2,530, 2,270 |
| `POST /v1/flights`, 4 points, 200/s: workers | `CellFilter` settles clear cases without geometries and indexes, and neighbors are cached | 1,320, 980 | 1,020, 800 |
| 200 points, 15/s | the same | 6,960, 6,840 | 4,270, 4,120 |

Compiled and in a loop, the short route takes 78 µs instead of 144, and a polygon is no faster. So **most of the documented 0.14 core is cold code and its four handoffs,** which a warm-up with coordinates and gRPC would lower.
The ids of 12,000 routes and polygons, at six resolutions and across the antimeridian, are unchanged.

## What failed

- **A table of networks by zone,** to skip the lookups of corridor cells ("Look up a corridor cell only while its zone can add a network", reverted). Zones took 506 ns in a loop either way, and the profiles did not differ: the misses moved to the new table.
- I expected the first five changes to take 39% off, by their instructions. But the HPACK decoder still takes 1.7 µs for about ten fields, most of it in misses on the token's cache entry.
- The compiler's default limits on inlining made parsing 10% faster in a loop. They were not tried on a node.

## What stands in the way

**Cache misses, spread over everything.** No method has 4% of the profile. The same code takes 1.6 times its loop's time at 25,000/s, and the API threads' 20 µs become 48 to 66 at 3,000/s (two regions, with up to 2 cores stolen), evenly over all parts, because each pass starts with cold caches.
So longer passes on fewer threads are worth more than shorter code.

| of the new API threads at 25,000/s | % | of the partitions | % |
|---|---|---|---|
| parsing | 15 | occupancy reads | 9 |
| validation, encoding, hash and zones | 14 | amendments' targets | 9 |
| HPACK, head, token and budgets | 14 | other filing, of which the footprint's size is 3 | 14 |
| futures, routing, services and admission | 20 | finding the waiting requests, and answering | 10 |
| answers and their frames | 14 | | |
| sockets, TLS and polling | 23 | | |

Not built: running a pass's requests stage by stage, prefetching the waiting requests of a batch of verdicts, and one future instead of five. I estimate each at 1 µs or less, except the first, which is unknown.
