# Warming up the JIT before serving

## Problem

In the first run of 12 fresh nodes, at only 2,000 operations a second, the p99 of plans sent in the
first second was 7.1 s, and it took 14 s to fall to 111 ms. At 10,000 a second the C2 compiler used
4.5 to 6.6 s of CPU on each node in the first 10 s, more than any thread of the node. A cold node's
watermarks are late, so peers take over its stream, and it hurts every region. The machine was shared,
which made all of this worse.

## Options

| Option | Result |
|---|---|
| JDK 25's AOT cache with method profiles | Not tried at first: it holds no compiled code, and needs a training run in every build and for every JDK update. [Adopted later](#the-aot-cache). |
| The open-loop benchmark runner, in process | Not built. A cold server builds a backlog, so the duration has no bound, and a Netty client shares the server's type profiles. |
| Temporary cluster, closed loop at full speed, 6 s | 54,835 answers, 45 s of CPU, 1.8 GB of RSS. Most of that work was wasted. |
| The same at up to 4,000 plans a second, 6 s | 30 s of CPU and 0.85 GB. With 12 nodes starting on an overloaded machine, four that I looked at had answered 0 to 455 requests: a short fixed time can achieve nothing. |
| **The same until the compiler is idle, with a limit** | Alone, it ended after 9 to 12 s, with about 60 s of CPU and 1.5 to 2.1 GB. |

The temporary cluster is the production code with real sockets and files: three regions, or two regions
of two shards if the real cluster has shards, and TLS and tokens if it has those. It runs while the node
loads its own state. The limit was at first 20 s on a new data directory, and 5 s on a restart, when the cluster
is waiting for the node. The nodes take the real node's port numbers on random addresses in 127/8,
because ephemeral ports would race between processes that start together.

That version did not exercise takeover, catch-up, HTTP/2 or gRPC. Its gain in latency was not measured when it
was written, because the machine's load average stayed between 40 and 110.

## Restarts

A restart's 5 s warm-up answered no request at all, even on an idle machine: 1.5 s went into the rush's airspace, and the rest into starting three
nodes. It now runs one region with the small airspace of `conflicts`, and answered 1,964 requests. The node's own catch-up compiles the
replication and the engine, but nothing else would compile the API.

A node with an empty disk looked like a first start and warmed up for 37 s or more, while its cluster tolerated one failure less. It now
takes the short limit if a majority of its group accepts connections.

The first start still took 32 to 48 s for twelve nodes on one machine. The recompilation that follows it is in
[thread-placement](thread-placement.md).

## Where the seconds went

One node alone took 21 s and 48 s of CPU: C2 16 s (2,800 methods), C1 3 s, the temporary nodes 16 s, and the thread that generates
the workloads and starts the clusters 3.6 s. Each of twelve nodes on 32 virtual CPUs took 54 to 60 s of CPU, so that start is bound by the
machine's CPU. Touching the heap took about 1 s where the host had already backed the pages. On a new virtual machine it adds about 10 s of system
time to each node.

Most of the traffic only collected profiles, because C2 wants 5,000 to 15,000 calls of a method. Compiling the generator and the client was a
wrong guess: they were 3% of C2's time.

## The AOT cache

`bin/train` runs temporary clusters with TLS, with shards, with percolation, and then 150,000 operations of `incident` on five regions, one of
which crashes and returns. That adds about 25 s to a build on 32 cores; its traffic stops after 60 s. With these profiles a method needs a few hundred
calls. So a node's warm-up is one cluster that gets about 2,300 plans at a time, and waits for the compiler in between.

All rows are twelve new nodes on one 32-core machine, then 14 to 22 s of the rush at 40,000/s; each figure is one run, and the answers were not checked.
Other changes to the nodes landed between the groups of rows, so compare only within a group. Steal in the late seconds is in brackets where it
exceeded 0.5 core.

| option | start, s | CPU of a node's start, s | p99 of the first two seconds, ms | node cores after 11 s |
|---|---|---|---|---|
| the earlier warm-up | 30.4 | 60 | 127, 100 | 14.2 |
| cached classes without profiles, and the richer traffic below | 39.7 | 75 | 104, 99 | 14.9 |
| profiles, the JVM's defaults, two rounds of 3,000 plans | 17.3 | 32 | 223, 235 | 16.8 (3.3) |
| profiles, `aot.options` without its tier 3 line, one round of 5,000 | 15.7 | 35 | 163, 218 | 14.7 |
| | | | | |
| the earlier warm-up | 28.4 | 56 | 136, 100 | 13.8 |
| dense parts until one compiles for under 0.4 s | 21.3 | 40 | 100, 93 | 12.7 |
| the same with a threshold of 1 s, and no HTTP/2 in the warm-up | 17.9 | 34 | 110, 97 | 12.5 |
| | | | | |
| with incidents, and a threshold of 2.5 s | 17.6 | 38 | 95, 93 | 11.9 |
| the same with `-UseProfiledLoopPredicate` | 18.9 | 40 | 99, 103 | 14.5 (2.0) |
| | | | | |
| final, with the profiles switched off | 34.8; 35.6 | 68; 70 | 99, 95; 117, 95 | 13.9 (1.0); 14.0 (4.9) |
| **final, threshold of 1 s**, alternating with the row above | 20.3; 20.3 | 41; 41 | 105, 97; 96, 94 | 12.4; 12.6 (2.1) |

The fastest starts made the first seconds worse, for two reasons that HotSpot's `compilationPolicy.cpp` and a comparison of the compilation logs showed:

- A trained method goes to C2 only once every class that its training compilation saw is initialized. Otherwise it waits for 250 times the usual
  number of calls. TLS and shard classes are never initialized in a plain cluster. `aot.options` removes the factor.
- The first 3,000 plans of a workload meet an empty airspace, so the classes of the conflict checks were never initialized. Now each batch is one part of the workload,
  which covers a twelfth of the hubs at the full day's density.

Together these raised the methods in C2 after the warm-up from 1,649 (with `AOTCompileEagerly`) to 3,215. They were not measured apart.

The goal of 15 s is missed. C2 still needs 20 s on each node and C1 4 s, which is 9 s of this machine, because the cache holds no compiled code. A node
without the cache is slower to start than before (35 s against 27 to 31 s), probably because its rounds now include HTTP/2 and incidents.

| also tried | result |
|---|---|
| `AOTCompileEagerly` | one node: C1 5.5 s instead of 2.9, and the hot methods still waited for their classes. Dropped |
| `-UseOnStackReplacement` | one node: no clear gain in total CPU. Dropped |
| `-UseProfiledLoopPredicate` | 8 fewer deoptimizations a node in the first 5 s, and no gain in latency. Dropped |
| no feedback from C2's queue (`Tier3DelayOn`, `Tier3DelayOff`, `Tier4LoadFeedback`) | C2 took 2.7 and 2.9 cores in the first 5 s instead of 3.6, and the start 21.5 and 19.7 s instead of 19.0. Dropped |
| a dense array for the rush's capacities, in place of 1.9 million map updates | kept; not timed alone |

Deoptimizations in the first 5 s fell only from 36 to 67 a node to about 30, and in the next 10 s from 20 to 38 to about 4. Many of the rest are at calls of lambdas.
Our guess is that the cache loses those receiver types. C2 still takes 3 cores in those 5 s, at idle priority.

## HTTP/2

One connection in thirteen uses a handwritten HTTP/2 client. It costs about 2 s of C2's time and 1 s of the start. The API's cores under HTTP/1.1 were
2.6 with it and 2.7 without it in the warm-up (both had it in the training). The server's HTTP/2 code also became cheaper before the last row.

| the rush over HTTP/2 | p99 of the first three seconds, ms | deoptimizations a node in 5 s |
|---|---|---|
| no HTTP/2 in the warm-up | 2,256, 3,431, 3,732 | 145 |
| one stream at a time, literal headers | 976, 1,324, 1,509 | 88 |
| **up to eight streams, and Huffman-coded and indexed headers** | 755, 337, 97 | 47 |

The first second is still slow. The remaining deoptimizations are in Netty's stream map and in HPACK's table size. gRPC is not covered.

## A stale cache ran old code

A review found that JDK 25.0.3 can keep running the cached classes after a JAR has changed in place. (It did reject a copy of the directory with new
modification times.) `bin/skyway` therefore names the cache after a checksum of the JARs and the JDK. The same review found that the build held its lock during the
training, which deadlocked if a source file changed meanwhile.

## Restarts under load

With five regions killed at 40,000/s, a warm-up limited to 7 s answered 845 requests, and the node then caught up for 15 s with none running. The limit is now
suspended while a rejoining node loads or catches up. In two runs each of the five answered 11,000 to 12,700 requests, and served 16 to 18 s after its
restart. Both runs still collapsed about 5 s after the restart, long before any of those nodes opened its API, so the gain in latency is not measured.
We did not find that cause, and have not excluded the warm-ups' own CPU.

## The first run on a new virtual machine

In five of five new virtual machines, the first run at 40,000/s collapsed in its first second: once with the earlier warm-up, and four times with the
cache. The nodes used only 5 to 8 cores meanwhile, 2.2 in the first 2 s where that was sampled, with little steal, so the load was not reaching them. Later runs on the
same machine held the rate. Writing back the workload files beforehand did not help. Our unconfirmed guess is the load generator's first touch of
memory that the host has not backed. These runs are not in the tables. Their starts took 25 to 29 s with the cache, and 39 s with the earlier warm-up.

# Release 0.2.0: the first second as deployed

With TLS, tokens and HTTP/2, cd7baca's first second at 40,000/s had a p99 of 496, 719 and 1,020 ms.

## The client

The handwritten clients on the JDK's TLS took 14 s of a node's 109 s of start-up CPU. Netty's codecs on BoringSSL share their compiled
code with the server: 2.5 s of 87, for 12,000 requests instead of 33,000 (one start each, on a busy machine). The JDK's `HttpClient` was not tried: it has no
HTTP/2 without TLS or an upgrade, and all of it would need compiling. The mode for nodes without an AOT cache was deleted.

## Deoptimizations

The new node deoptimized about 155 times in the first 4 s of load, on every node at once. The log showed three kinds:

| kind | example | change |
|---|---|---|
| another class than in the warm-up | `ShardMap` had `List12` there, and lists from a parsed file in a real node | The warm-up reopens its cluster directory and has four partitions. The map holds arrays. |
| a branch that only a backlog takes | a step's budget, frames larger than a buffer | The warm-up sends 60% of its plans in bursts. |
| a class that was never initialized | the events of a takeover | All node classes are initialized first, and one warm-up node crashes and returns. |

These were not measured apart. Then we tried to forbid the traps. Rows are single unchecked runs of twelve nodes with a 4 ms flush:

| `PerMethodTrapLimit` | engine alone, µs a plan | C2's cores in seconds 9 to 16 | p99 of the first second | worst second | p99 of seconds 9 to 17 |
|---|---|---|---|---|---|
| 100, the default | 6.9, 7.4 | 2.1 | 123 | 410 | 146 |
| **1** | not measured | 1.6 | 145 | 145 | 116 |
| 0 | 9.4, 10.1 (with `PerBytecodeTrapLimit=0`) | 1.0 | 96 | 204 | 154 |

A limit of 0 (dc93756) left 4 to 9 deoptimizations in those 4 s, and we first took it for free. It cost the engine 35%, and a profile showed a native call for each capturing lambda.
A nice value of 8 for the compiler from the start doubled the start-up to 90 s, because the warm-up's own threads then outranked it.

## One connection limited the warm-up

Under `dense-conflicts` and `bookings`, engine methods still deoptimized after the training had been given those shapes. Its log showed why: 35,000 answers, of about
170,000. One plan in 17 used a single HTTP/1.1 connection, where each takes a round trip, and the sender waited for it. That limited all traffic to about 600 plans a second,
so the training ran into its limit of 60 s before its crash. A plan now takes HTTP/2 if that connection is full.

Each row is one run of each workload, with three secure nodes at 40,000/s on a shared machine. Other changes landed between the rows.

| `dense-conflicts`; `bookings` | start, s | deoptimizations a node in 15 s | C2's cores a node in the first 5 s |
|---|---|---|---|
| warm-up with `incident` (the rush: 36 s, 36 and 0.21) | 43; 33 | 48; 45 | 0.36; 0.25 |
| training and warm-up with `mixed` | 42; 43 | 43; 47 | 0.17; 0.22 |
| **and no wait for HTTP/1.1** | 25; 21 | 23; 20 | 0.11; 0.11 |

# Release 0.5.0: the branches of a busy node

Compilation coincided with 43% of the slowest plans at 60,000/s. On twelve machines, C2 takes 0.01 to 0.05 core at 40,000/s, and 0.06 to 0.19 in an overload.

Three secure nodes shared four cores with the checker's generator, at 4,000/s for 30 s. A node that kept up had about 40 deoptimizations and 300 compilations by C2.
An overloaded one had 58 to 67 deoptimizations, of these kinds:

| kind | examples |
|---|---|
| queueing and refusing, 7 to 18 of them | `FairQueue`, `AdmissionPolicy`, `Router.admitRequest` |
| two threads in one counter | `DoubleAdder.add`, which is inlined in `Router.completeResponse` |
| the first use of another query class | `Query.isLarge`, `QueryRouter.routeQuery`, `ReadSlicer.evaluateQuery` |
| a fuller airspace, or older plans | `CellRuleCheck.checkCell`, `OrderedPlans.findPlanAtPosition` |
| takeovers and forwards, 1 to 6 | `StreamReplica.mergeSegment`, `AppendPolicy.selectAppendingMember` |

The commit "Train the compiler on stalls, refusals, contended counters and gRPC" added those cases to the training run, which costs a start nothing. It also initialized the packages that `ClassInitialization` misses.
**It showed no gain, and was reverted.** Only the measured node had a full warm-up, and from second 8 it shared one core with three spinning processes for 2 s in every 5. Every run passed the checker.

| | deoptimizations | C2's seconds: before the load; in it | p99, ms |
|---|---|---|---|
| before; peers without a warm-up | 58; 62 | 30, 30; 2.2, 2.9 | 261; 18,414 |
| after, but the training ended before its overload | 67; 58 | 30, 29; 3.7, 1.8 | 14,903; 18,758 |
| before; peers with 12 s of warm-up | 37 | 19; 2.7 | 183 |
| after, with the overload first | 32 | 40; 3.6 | 13,078 |

**These runs decide nothing.** The host's load average was 65 to 105, four of the six runs were overloaded from their first second, and every training run ended at its limit of 60 s, after about a third of its traffic.
The last row's doubled compilation before the load is unexplained. Repeat the pair on a machine of its own, with a complete training run. A build on four cores never reaches the training's crash, either.
