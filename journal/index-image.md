# The index image

## Problem

A node with 15 million live plans should serve 20 s after its restart, on four cores. Its load took 6.4 µs a plan, or 24 s of those cores, and
[no tuning had helped](rejoin-time.md#a-second-attempt-at-the-load-without-a-gain). Half of that time decodes plans and builds footprints, and most of the rest waits for memory:
consecutive plans touch unrelated buckets.

## Options

| option | result |
|---|---|
| Dump or map the arena | Not built. Every bucket changes all the time, so each checkpoint would write 6 GB, and needs copy-on-write to be consistent. A killed process leaves a mapped arena in the middle of a step. |
| A fuzzy checkpoint of each period, with a replay of later plans | Not built. With a tail of an eighth, each plan is written eight times, on a deciding thread. |
| Load periods or zones on demand | Not built. The rush books all periods of its horizon at once, so the first second would load them all. |
| Footprints computed again on the store thread | Not built. It costs every replica 2 µs a plan. |
| **The engine's own footprints, appended beside the blocks and sorted by period at the load** | Each plan is written once. |

The image is a cache of a pure function of one stored block. It has no replacements, late plans or deferred attempts, which the load takes from the store as before. So it has no state
that could be stale: a chunk is used only if its CRC holds and a hash of its blocks' CRCs equals the store's. Anything else is computed from the blocks, and written back.
A plan with constraints, or with a large footprint, keeps its content instead. That bounds the image's size, and new kinds of constraint need no new format.

## Changes

One engine loaded 2 million plans of the rush on a busy virtual machine, whose stolen time was not recorded. Figures are the CPU time of three loads.

| change | µs a plan |
|---|---|
| before, in a node ([rejoin-time](rejoin-time.md)) | 6.4 |
| records from the image, staged by period, and appended one by one | 2.3, 2.2, 2.1 |
| a counting sort by bucket, so that each run is allocated and copied once | 2.8 (cold code), 2.0, 1.6 |
| [a smaller index](index-size.md) and direct I/O; 1.5 million plans | 1.9 (cold code), 1.4, 1.5 |

The rest is flat: counters and lane sums 22%, sorting 15%, staging 12%, reading 10%, rows and ids 13%, replacements 8%. Copying 210 bytes twice and touching 370 would take about 0.3 µs.
The load's three threads for each engine, and the arenas that they merged, are deleted: each partition now loads on one thread.

## Costs

- A deciding thread packs and copies each record, which is 5% of the engine's samples in the rush. The store writes 210 more bytes for each live plan.
- At first the image went through the page cache. On separate virtual machines a new page costs 2 to 3 s a GiB, and the image was half of each checkpoint's new pages. With direct I/O a load needs the
  disk's bandwidth instead: 3.5 GB for 15 million plans.
- A start no longer reads the live blocks, so the scrub finds their damage later. It still reads the last one, which reveals an unreadable file.
- A wrong footprint would now outlive a restart. The engine's random tests compare every record with one that is computed again, and `IndexLoadTest` pins their content to a version.

## Wrong guess

I expected a period's buckets, once they fit the cache, to be almost free to fill. The appends still took 1.2 µs a plan: growing runs, mispredicted branches and the first touch of memory.

## Independent test

A tester (a model) who had not written the image read it, and ran these. They found no fault.

| run | result |
|---|---|
| A follower's partitions and disk stores, restarted 4 or 5 times in each of ten workloads. Each time, most images had a flipped bit, a cut or deleted file, or another partition's files | every final digest equalled that of a run without restarts |
| The image's directory replaced by a file, and its first file by a directory | one warning for each store and start, and the same digest |
| 3 million plans in one partition, whose index of 970 MB has the larger small buckets, with 4 restarts | the digest of the build before the image |
| 3 regions at 1,500 `mixed` operations/s, and 3 secure regions of 2 shards at 2,000/s: kills, an old disk, an empty disk, and a kill of all, while 41 and 27 image files were damaged | the black-box checker passed, with 115,000 and 172,000 plans |

The first of those two runs was starved of CPU time, so its faults overlapped. In the second, without an AOT cache, a kill of one region during the restart of all made that outage last 37 s. Not run: an archive or a layout change with a damaged image, and a full disk.
