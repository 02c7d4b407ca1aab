# Stopping, restarting and rejoining under load

## Problem

A rolling restart should leave no outcome unknown. Five failed regions should cost the others a p99.9 of 270 ms and a maximum of 320, rejoin included; 652 had been measured. A node should
serve 10 s after its restart, and 20 s with 61 million live plans. **The first two are met for a kill. Both restart times are missed.**

The runs have the method of `docs/performance.md` at commit 9e396532, with each thread's CPU time sampled twice a second. The first build (4d3582cb) ran on other
machines than the rest, and its answers were not checked.

## The drain

A stopping node waited 1 s for the replica's count of waiting plans. That count is published late by a slow worker, and omits requests whose token is being checked or whose response is queued.

| option | result |
|---|---|
| A longer timeout on the same count | It still misses those requests, and waits for plans that were answered with 202. Reasoned. |
| Wait for the connections to close | Feeds and idle HTTP/1.1 connections never do. Reasoned. |
| **Count requests at the API, wait up to 15 s, and wait again after the last GOAWAY** | No attempt without an answer in 11 restarts at 40,000/s. The two stops that I timed took 0.6 and 0.7 s. |

A request with a `wait_ms` above 15 s whose verdict takes that long is still cut. Only `Http2ProtocolTest` and `GrpcApiTest` cover a node that lags.

## Five failures: the rejoin was the wrong suspect

With SIGKILL the first run already gave 224 / 260, and its worst second was the kill's. The 652 had come from a power loss, which is silent: clients wait, and then resend seconds of traffic at once.
SIGSTOP reproduced that with a p99.9 of 3,209. Phoenix then took up to 36,000 plans a second while its decision lag stayed at 0.2 s or less, and the generator sent 2 s late. So the wait was in front of the nodes.
In that run the three restarted nodes that I examined were also almost idle for 3 s after opening their API, and lost their majority, with no long safepoint. I suspect the tunnel, but did not find the cause.

The partition (538 / 1,243) was similar. Only Dallas's clients were slow. It took 20,000 plans a second at its usual lag, while the generator sent about 50,000 refused attempts a second through one tunnel. Neither run was repeated.

## Where a restart's time goes

After 18 s of downtime, with 0.6 million stored plans:

| phase | before, s | after, s |
|---|---|---|
| JVM, configuration and TLS | 2 | 2.5 |
| loading the store and the log | 5.5 | 1.5 to 3.3 |
| replaying the log, and copying 1.2 million plans | 6 to 10 | 7 to 10 |
| the last checkpoint, the log's tail, settling | 2.5 to 3 | 0.5 to 1.3 |

| build | served after, s | machine's CPU until then, s |
|---|---|---|
| 4d3582cb | 16.4 to 22.5 | 75 to 103 |
| 1c8c43bf: the first five changes below | 15.6 to 23.3 | 80 to 127 |
| no heap pretouch; also four deciding threads, from other work | 11.6 to 16.7, and 11.1 to 16.8 | 62 to 98 |
| snapshots from several peers; also a larger young generation | 14.3 to 16.9 | 88 to 106 |

| change | gain alone |
|---|---|
| A fetch skips the entries that the requester's store covers, and an offer that needs a snapshot carries none | 44.6 MB to under 2 MB in `sendsNoEntriesThatSnapshotCovers`. A later base is what the requester would get by fetching and dropping those entries. |
| Checkpoints each second of a snapshot, and at its end | with the row above, the last phase |
| The log is replayed beside the load, whose threads have a lower priority | about 0.4 s of serial work, by a profile |
| A worker's step ends after one snapshot chunk | The second thread had starved at 22 to 76% while the first took a whole window. Both then ran at 85 to 95%. |
| The heap is committed in one step | 7 collections during the load instead of 43, but **no faster load.** |
| A rejoining node does not pretouch its heap | The load fell from 5.5 s to about 3. Its threads had been 80% idle, probably behind the host's page faults. Pauses in the catch-up rose from 12 ms to between 30 and 110. |
| Each partition copies from another peer | The reader of a busiest survivor fell from 0.3 to 0.08 cores. **No faster catch-up:** I had wrongly blamed the source's bandwidth. |

| tried by option | result |
|---|---|
| no warm-up | The same catch-up time with about 4.5 cores instead of 6, but a cold API. |
| `CICompilerCount=6` | no gain |
| `TieredCompileTaskTimeout` of 50 or 1,000 | no gain in a warm-up of 5 s |
| `-AOTReplayTraining` on a restart | The compile queues are empty after 5 s, instead of holding 2,000 to 4,000 methods. On three machines: 14.7 to 16.0 s against 15.7 to 16.7, and 77 to 90 s of CPU against 95 to 98. The two controls moved by 6 and 7 s. Too little evidence to adopt it. |

**A restart's CPU was not reduced.** In its first 22 s a machine now uses 102 to 136 s, against 91 to 103. The machine is saturated during the catch-up: the two compilers take 2 cores, the warm-up 1 and the store 1.
Next to try: start the warm-up only when the snapshot ends, and give snapshot plans to the parallel loader instead of the engine.

## 61 million plans

One secure node of 8 cores and 32 GiB, as a cluster of one region, was filled through the API to 61.4 million live plans over 30 days. It served 99 s after a restart (4d3582cb), and 119 s with a later build under a profiler.
The load omits bare cancellations, and had 59.1 million plans. Its index was 0.6% larger than before, which put this nearly full node above its memory limit.

The load takes 520 s of CPU, so 65 s is its floor on this machine. The profile is flat: 36% reading and decoding, 37% index entries and 13% rows. No tuning of it reaches 20 s.
A stored image of the index could: this disk reads 1.8 GB/s, which is 13 s for 23.5 GB, and eight threads touch that much memory in 8.7 s. It needs a checkpoint of the engine, and was not built.

## A second attempt at the load, without a gain

The targets on four cores with 15 million live plans are 20 s for a restart, and 90 s from an empty disk. **Nothing below brings them nearer, and that size was not run.**
Three secure nodes held about 2.7 million plans of the rush, without traffic or an AOT cache. One was killed and started on four cores. The host's stolen time, for all 32 cores, is in brackets.

| build | restart, s | its CPU, s | empty disk, s | its CPU, s |
|---|---|---|---|---|
| fd3020e6 | 15.0 (20), 13.9 (14) | 53, 49 | 31.3 (40) | 91 |
| with the [runs of ids](id-runs.md) | 11.4 (0), 11.2 (0), 14.3 (38) | 40, 40, 49 | 31.2 (100), 30.0 (45) | 89, 87 |

The runs did not alternate, and the differences follow the stolen time. Without a warm-up, a start takes 30 s of CPU until it listens: reading and footprints 8.0, index entries 6.9, rows 2.0, the compilers 5.3, and the main thread with the log 3.4.
So the load costs 6.4 µs a plan, and 15 million plans need 24 s of four cores for it alone. A copy costs 9 µs on the deciding threads, of which four cores had two, and 3.4 in the store.

| tried | result |
|---|---|
| The optimizing compiler keeps its priority during the load | I suspected that the load ran in profiling code. It does not: 5% of its samples are there or in the interpreter. On three cores: 19.5, 23.8 and 22.7 s against 21.1, 20.4 and 20.2. |
| The warm-up starts after the recovery | The load ends about 5 s sooner, and the node serves later: 21.6, 23.4 and 23.5 s. |
| One thread takes a group of blocks through all stages, so that no plan crosses cores (3da044af, reverted) | `LoadBenchmark`, 4 million plans on three shared cores: 22.2, 23.4 and 24.2 s of CPU against 24.0, 25.3 and 25.6, but 10.2 to 11.8 s elapsed against 9.8 to 10.1. |
| Fetching during the load | Not built. The load already keeps 3.5 of four cores busy, so an overlap saves little. |
| Copying the store as files | Not built. It would replace the copy's 12 µs a plan by the load's 6.4. |

No method has over 8% of the load's profile. A stored image of the index remains the only known way to 20 s.

## With the index image

The [image](index-image.md) made the load four times cheaper. One node with 10.8 million rows, on three cores, loaded in 29 s without it, and in 16.6, 14.3 and 14.2 s with it. Its load threads then used 14 to 16 s of CPU, and the compilers more.

What remains is the JVM. A start needs 20 to 30 s of CPU whatever its plans: C1 compiles 12,000 methods, C2 3,000 or more, and until then a plan costs twice as much. The next table has single runs of one of three secure nodes,
killed on two cores at 15,000 operations/s, with 0.2 to 2 million plans. At most 1.3 s were stolen, but other processes took up to a quarter of those cores.

| variant | served after, s | then |
|---|---|---|
| default | 19.0, 33.6 | p99 70 to 400 ms |
| no warm-up | 15.8 | a backlog that grew to 4.8 s in 6 s |
| `-AOTReplayTraining`, with and without a warm-up | 37.4; 16.5 | up to 1.2 s; 3.6 s |

| tried on two cores | result |
|---|---|
| C2 at the normal priority until the node serves | I suspected a priority inversion, as C2 got 0.15 cores of a saturated catch-up. But it spends the time on the API's methods: an empty disk had 223 MB after 30 s, instead of 262. |
| no feedback from C2's queue | 227 MB, and C1 took 6.9 s instead of 5.1 |
| **shorter packets in the cipher's warm-up** | That thread took 0.4 s alone, but 3 to 4 s in a rejoin, where it ran until the starved C2 reached the cipher. Now about 1 s. |
| **that warm-up first, before C2 loses its priority** | At 1,500/s the node served after 10.7, 11.0 and 15.3 s, against 11.4, 12.1 and 15.5. |

### At full size

Three secure nodes of the index image's final code shared a 32-core AMD EPYC virtual machine, over emulated links of 55 ms at an MTU of 1,500. They took the rush at 40,000 operations/s, booked over nine days.
The restarted node had four cores and `-Xmx11g`, but the machine's whole page cache. At most 0.1 s was stolen. Each row is one run. No operation failed and no digest differed; the verdicts were not replayed.
A row of the index is one plan in one partition, so there are about 8% more rows than plans.

| case | million rows | loaded after, s | served after, s | CPU of the load; of C2; in all, s | worst p99 of a second in the next 8 s, ms |
|---|---|---|---|---|---|
| SIGTERM | 13.6 | 12.6 | 20.0 | 21; 18; 74 | 134 |
| SIGKILL | 15.0 | 18.8 | 32.2 | 34; 30; 122 | 106 |
| SIGKILL | 20.7 | 16.9 | 25.7 | 30; 26; 97 | 310 |
| SIGKILL | 22.4 | 15.2 | 26.7 | 28; 31; 99 | 88 |
| empty disk | 17.0 | | 77.0 | none; 37; 291 | 108 |

**The restart misses its 20 s, and the empty disk meets its 90 s** on this machine. The four cores were full throughout. The load gets only half of them, and the catch-up takes 7 to 13 s more.
The second run took half as much CPU again for each step, for an unknown reason. The index took 320 bytes a row at 13.6 million, and 7.1 GB at 23.8 million.

With links of 100 ms and 0.5% loss, an empty disk stored 361, 313 and 412 Mbit/s of blocks in its second to fourth 10 s, from two peers. That is bound by its CPU, so 300 Mbit/s on one link is not shown.
The peers' p99 of a second was 111 to 126 ms, once 190, against 111 to 123 before.

### An empty disk

A copy is bound by the receiver's CPU: 6.5 µs a plan in the engine and 2 in the store, and about 24 in all on a separate virtual machine with its tunnel. The profile is flat.

| option | assessment |
|---|---|
| four deciding threads on four cores | Adopted for other reasons. 2.6 million plans took 31.7 s and 3.2 million, with two threads, 39.0: no gain while the compilers run. |
| stage a copy's entries like a load's | Not built. It saves an estimated 2 µs a plan, and stalls the partition for seconds at the end. |
| copy the stores' files | Not built. It needs about 2.5 µs a plan, but 440 bytes instead of 170, so 90 s need 1 Gbit/s, and a second round for the plans that arrive meanwhile. It would pay for a long history. |

### Five nodes at once

On twelve separate machines at 40,000/s (7c2df70c), a single restart with 5 to 6 million plans served in 13 to 20 s. After five regions had hung for 15 s and were killed, Dallas needed 37 s, of which 5 were its load.
Its partitions first stalled for 3 s, and it saw no voting majority within 5 s. So it opened its API after 12 s, instead of keeping it closed, and answered a quarter of the nation's requests with 503 in cold code, while the count of its answering peers swung between 1 and 12.
[That is fixed](bug-recovering-node-api.md).
