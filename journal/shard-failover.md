# Failover and packets between shards

## Failover

On 48 machines with 5 of each group's 12 nodes stopped, a plan for a failed local node took up to 2 s. `ShardDirectory` took a node that it had never
probed to be usable, and needed 350 ms to suspect each failed region in turn. When it had suspected all, it returned the local node, and
the request waited 6 s for a 504. A plan that crossed into such a shard was stamped, and stayed undecided.

| option | why |
|---|---|
| Probe every node of every used shard all the time | 12 times the pings, for up to 82 shards. Rejected without a measurement. |
| Send the request to several regions | Each stamps an attempt. Rejected without a measurement. |
| **Probe all regions once the local node misses one ping** | No cost without a failure. The answers arrive while the local node becomes suspected. |

[A budget](bug-first-overload-opens-all-connections.md) limits the probes that open a connection. A node that has answered is now preferred to one that has not. An unanswered remote node therefore needs no short timeout, and gets 600 ms, which
allows for a new TLS connection. A shard without a node that answers is unreachable: new requests get 503, and those in flight end. A plan is not
stamped while one of its shards has no healthy node.

In simulated time, with 9 regions, from the crash to the answer of a plan sent at that moment (`ShardFailoverTest`, one seed):

| failed nodes of the shard | ms |
|---|---|
| the local one | 405, verdict |
| the 4 nearest | 440, verdict |
| all 9 | 674, 504 |

A node probes only the shards that it has used in the last 10 s. For another shard, the first plans are still stamped for about 0.7 s.

## One packet for each poll

A packet costs a two-core machine about 70 µs. Parts left with the sequencer's poll, but requests, responses and awaited votes left after each step
of the executor, on another connection, and woke the receiver. A worker now hands such a batch to the sequencer, which adds it to its
packet for that node. Only votes on conflicts, and batches above 64 KiB, go at once.

In simulated time, with a 6 ms flush and 1,000 plans a second at one node, half for the other shard and half crossing (`ShardPacingTest`):

| | packets a second to the other shard | mean ms, routed plan | mean ms, crossing plan |
|---|---|---|---|
| after each step | 835 | 116.4 | 119.1 |
| with the poll | 333 | 120.8 | 120.7 |

The simulator's sequencer receives at once, whereas a real one waits for its poll. That should add about 3 ms to a routed plan and 1.5 ms to a crossing
one. Below a flush interval of 3 ms nothing is relayed. The CPU gain has not been measured on nodes.

## The maximum near 850 ms

Most sharded runs of cd7baca had a slowest plan near 850 ms. By reading, a part for a coarse zone under its stream's quiet promise was rejected with the
promise as its bound, and stamped again above it. That was up to 800 ms ahead, and a part could not be forwarded. Quiet promises are gone, so
this path is too. No run on separate machines has confirmed it yet.
