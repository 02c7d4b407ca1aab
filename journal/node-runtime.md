# Threads and the JVM of a node

## Problem

A node has about one core for 40,000 plans a second. With a flush every 2 ms, its 11 peers send 5,500
frames a second, and the busiest region's clients 10,000 requests. An ordinary event loop wakes for
each, and again for each completed fsync. Yet nothing that arrives can leave before the next flush.

## Threads

The delays below are calculated for a 2 ms interval, not measured. They add the mean waits from a
submission to its frame, from a follower's receipt to its vote, and from a commit to the executor.

| Option | Wake-ups a second (protocol + executor) | Mean added delay |
|---|---|---|
| Wake on every frame, request and fsync | about 6,500 + up to 15,000 | 1 + 1.5 + 0 ms |
| One poll for each flush | 500 + 500 | 3 + 3 + 1 ms |
| **Two polls for each flush** | 1,000 + 1,000 | 2 + 2 + 0.5 ms |

One poll is slow because a submission crosses two queues (API to executor to sequencer), and a record
waits once for its write to start and once for the next frame. The second poll, in the middle of the
interval, does the first half of both. Only this option was built. Netty's `ManualIoEventLoop` lets the
protocol thread sleep in `parkNanos` and poll its sockets without blocking. The executor does sleep in
epoll, because a chain across shards pays for every hop of a vote.

Netty logs an exception from a handler and carries on, which would leave a half-updated replica voting.
Every call into the replica is therefore guarded, and the first exception or failed write stops both
core threads. The shutdown hook then writes nothing. Checked by filling a 100 MB tmpfs under load: the
node exited with code 1 and "No space left on device".

## Corrupt data and forced recovery

Corrupt data is moved aside and treated as an empty disk. With one region that would silently start an
empty service, so there it needs `--force-recovery`. That option is off by default because it can lose
acknowledged plans; it is for a cluster that has lost too many disks to recover otherwise.

## Collector

One node of one region, `skyway bench run --rate 20000 --seconds 30`, one run each. The machine (32
cores) was shared, with a load average of 34 to 72, and the node was saturated. The latencies were
meaningless, and these figures are rough.

| Collector | Peak RSS | GC CPU | Longest safepoint |
|---|---|---|---|
| **ZGC, soft limit 2 GB** | 2,282 MB | 3.3 s | 3.9 ms |
| The same with a young collection every second | 1,691 MB | 7.3 s | 2.7 ms |
| Generational Shenandoah, same soft limit | 3,625 MB | 4.3 s | 2.4 ms |
| G1, pause goal 5 ms | 4,582 MB | 5.2 s | 300 ms |

I expected Shenandoah's compressed pointers and huge pages to speed up the executor. It used 26.9 s,
against 26.3 s under ZGC. ZGC fills its soft limit even with little live data, so many nodes on one
machine need a lower `-XX:SoftMaxHeapSize`. A maximum heap of 60% of 128 GB made ZGC warn about
`vm.max_map_count`, hence `-XX:ErgoHeapSizeLimit`.

Nodes have since moved to G1 with a small young generation; see [rush-tuning](rush-tuning.md).

## The threads as built

| thread | work |
|---|---|
| API | checks tokens, admits, parses and hashes a plan, and passes it to its partition's thread; writes responses |
| `admission` | measures the load, and starts queued requests |
| `partition-N` | one or more partitions: the engine, votes, reads of live slots, and the routing of their own requests. `partition-0` also receives other shards' messages |
| `reader` | listings, digests and snapshots from the stores; loads an old plan before its partition reads it; merges reads of several partitions |
| `protocol` | stamping and replication. It never waits for a partition, so a costly plan cannot delay a watermark |
| `log` | one synchronous write for all records since the previous one |
| store | checkpoints a partition's decided plans. The log is truncated at the lowest checkpoint |
| `bulk` | the connections for catch-up and snapshots |

Each state has one owning thread. Threads exchange the sealed messages of `replica.message` through queues, which admission
bounds only indirectly.

## Details as built

These rules and values of release 0.4.0 are too detailed for the [manual](../README.md#documentation).

- `bin/train` writes an AOT cache, which shortens the warm-up. Repeat it when the JDK or the JARs' modification times change, with the node's `JAVA_OPTS` if
  the heap is above 32 GB. A checkout trains at each build, unless `SKYWAY_SKIP_TRAINING=1`.

The maximum heap is 70% of the machine's memory, at most 30 GB, and sets [how many live plans fit](../docs/operations.md#memory). Set `-Xmx` when
nodes share a machine. The young generation takes up to 1 GiB. A first start touches up to 2,600 MiB of heap, and the heap never shrinks.
The files in `bin/jvm/` explain each JVM option.

A node has four deciding threads, or one on up to two processors, and an API thread for every two processors, up to four; `--deciding-threads` and
`-Dskyway.api.threads` set other limits. While it [sheds a surge](input-backlog.md), the API may use a thread for each processor, up to four. At low load, the API's event loops share threads.

Uncompiled code would delay every region, so a starting node first *warms up* on synthetic traffic inside its own process. That takes up to 90 s at a
cluster's first start, and 7 s on a restart. The API ports open afterwards or, if the node rejoins, once it serves or has spent 20 s catching up.

On SIGTERM a node refuses new requests, waits up to 15 s to answer the others, hands its stream to a peer, and exits within 28 s.

A node logs JSON lines to standard error: each change of its condition, and at most once a second a `slow request` of 500 ms or more, with its waits.
