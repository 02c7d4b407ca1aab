# Stopping, restarting and rejoining under load

## Problem

A rolling restart should leave no outcome unknown. Five failed regions should cost the others a p99.9 of 270 ms and a maximum of 320, rejoin included; 652 had been measured. A node should
serve 10 s after its restart, and 20 s with 61 million live plans. **The first two are met for a kill. Both restart times are missed.**

The runs have the method of [performance](../docs/performance.md#a-slow-or-failed-minority), with each thread's CPU time sampled twice a second. The first build (4d3582cb) ran on other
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
