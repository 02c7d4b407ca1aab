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
| JDK 25's AOT cache with method profiles | Not tried. It holds no compiled code, and needs a training run in every build and for every JDK update. |
| The open-loop benchmark runner, in process | Not built. A cold server builds a backlog, so the duration has no bound, and a Netty client shares the server's type profiles. |
| Temporary cluster, closed loop at full speed, 6 s | 54,835 answers, 45 s of CPU, 1.8 GB of RSS. Most of that work was wasted. |
| The same at up to 4,000 plans a second, 6 s | 30 s of CPU and 0.85 GB. With 12 nodes starting on an overloaded machine, four that I looked at had answered 0 to 455 requests: a short fixed time can achieve nothing. |
| **The same until the compiler is idle, with a limit** | Alone, it ended after 9 to 12 s, with about 60 s of CPU and 1.5 to 2.1 GB. |

The temporary cluster is the production code with real sockets and files: three regions, or two regions
of two shards if the real cluster has shards, and TLS and tokens if it has those. It runs while the node
loads its own state. The limit was at first 20 s on a new data directory, and 5 s on a restart, when the cluster
is waiting for the node. The nodes take the real node's port numbers on random addresses in 127/8,
because ephemeral ports would race between processes that start together.

It does not exercise takeover, catch-up, HTTP/2 or gRPC. Its gain in latency was not measured when it
was written, because the machine's load average stayed between 40 and 110.

## Restarts

A restart's 5 s warm-up answered no request at all, even on an idle machine: 1.5 s went into the rush's airspace, and the rest into starting three
nodes. It now runs one region with the small airspace of `conflicts`, and answered 1,964 requests. The node's own catch-up compiles the
replication and the engine, but nothing else would compile the API.

A node with an empty disk looked like a first start and warmed up for 37 s or more, while its cluster tolerated one failure less. It now
takes the short limit if a majority of its group accepts connections.

The first start still takes 32 to 48 s for twelve nodes on one machine. The recompilation that follows it is in
[thread-placement](thread-placement.md).
