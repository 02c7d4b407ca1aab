# Load generation and verification

## Problem

A benchmark must not flatter: it has to keep sending while the cluster stalls, count every missing answer, and prove afterwards that
the answers were right. It also has to run on many small machines.

## Decisions

- **A 429 is final.** Retrying it would multiply the offered load exactly when the run measures overload. 503, 504 and silence
  fail over, and their whole delay counts. `bench compare` retries nothing: with retries, each timeout put the same plan into
  the baseline's log again, and a slow start never recovered.
- **A history holds ids, not plans.** An id is a hash of the content, so the verifier takes content from the listing and recomputes
  the id. It therefore needs no workload file, which generated parts do not have.
- **Only possible targets are remembered.** Generated references of replaceable plans have a prefix, and a file is scanned for
  `replaces_references` first. That keeps about a seventh of the entries that a map of all plans would.
- **The replay is split into components** that share no area, network or target, and these run in parallel. The splitter has its own
  areas instead of the engine's zones, so that a bug in zones cannot hide in both. The largest metro has about 15% of the rush,
  which bounds the gain. A workload that is one component, such as `long-routes`, is replayed on one thread.

## What failed

The first pool opened a connection for every request that found none idle, up to 64 at a time for each node, and counted it as open
before its TLS handshake. On a cold JVM each slow answer thus asked for more handshakes, on the threads that also send. Now a
connection counts only after its handshake, and at most 8 are opening. The machine was too busy to measure this change by itself,
and a TLS run there still needed about 10 s to settle.

Three simultaneous runs at 1,000/s, each against two shards of one region on starved cores, answered few or no plans from about their
sixth second on, although the nodes saved nearly all of them and `verify` passed. `hot-pair`, repeated alone, was answered in full.
The suspected cause is in the generator: an attempt's timeout includes its wait for a connection, so behind a long queue a request
is written just before its deadline, and its connection is then closed. This was not confirmed.

## Cost

One run of 600,000 rush operations at 15,000/s against one node, on 8 shared cores of a busy machine, startup included:

| program | wall time | CPU time |
|---|---|---|
| `bench run`, generating as it sends | 45 s | 73 s, or about 120 microseconds an operation |
| `verify` | 33 s | 85 s |

The history took 62 bytes an operation.

## Checks of the checker

`HistoryVerifierTest` plants each kind of violation in a correct history and expects exactly that kind, and also passes the legal
neighbours of several: an unknown outcome, a refusal that another history saved, an inversion on disjoint cells or within the clock
skew. Against real nodes it passed on three regions of two shards with TLS, two merged parts and one node killed, and on twelve
overloaded nodes that refused 1,496 plans.

## The worst gap among the features

Replaying 10,000 plans of the feed took 696 ms over gRPC and 44 ms over HTTP. The cause was the benchmark's blocking stub, which requests one message
at a time. With all requested at once it takes 44 ms too, so the API's manual says so. The next gap is a sequential client's 2.3 ms for any
read, which is two intervals of the API's batched poll. That interval saves CPU in the rush, so it stays.

## Details as built

These rules and values of release 0.4.0 are too detailed for the [manual](../README.md#documentation).

The cluster must have the workload's airspace, which depends only on the profile and the seed. Earlier plans still hold their
airspace, so give a second run a new cluster, or `--run` and `--offset-hours`.

The load is open loop. Latency runs from an operation's intended send time, or its targets' acknowledgement if that is later, to its verdict. An operation
without an answer counts as infinitely slow. After 503, 504 or no answer a request goes to the next region; a 429 is final.
A request that a node [steers](../docs/scaling.md#busy-and-slow-nodes) to another region first waits for the reference round trip. `--routing` selects clients that ignore the steering, or a load balancer.
The report's *floor* holds only for the reference network, and a large *send lateness* means that the generator lacked CPU.

For several generators, give each its `--part` and the same `--start-at`. `bench report` merges their summaries exactly.

For millions of plans, raise `-Xmx`. For tens of millions, stop the nodes, run `bench export-listing` for each shard, and give each machine all listings and one
`--part`. Compare the digest that it prints with `/v1/state`.
