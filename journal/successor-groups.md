# Running a successor generation on real nodes

## Problem

A change of shards, regions or corridors stopped the cluster and gathered its data on one machine. [layout-changes.md](layout-changes.md) replaces that with
a successor generation that copies its predecessor and takes over at one position. The server had to run two replicas in a process, and answer three
questions that the deterministic core leaves open: how a node learns of a layout, who may delete the old data, and what a killed command leaves behind.

## Two replicas in one process

| option | result |
|---|---|
| A second process for each generation | Rejected. The API port and its connections would have to move, and the new process would meet the peak with cold code. |
| A second peer port | Rejected. It changes every topology file and firewall. |
| One listener, with a transport id in the connection's preamble | Chosen. It adds 8 bytes to a connection, and one idle thread. A certificate names a node and not an index, so both generations use it. |

The first generation has the transport id 0 in every cluster, so that the handshake can still report a peer of another cluster.
Each later generation is an ordinary data directory inside the node's, with its own cluster id in every log segment and store. So the existing identity
checks also tell generations apart, and format 1 data stays where it is.

## How a node learns of a layout

| option | result |
|---|---|
| The operator copies the cluster directory to all nodes, before and after | Rejected. It is not one command, and the directory is read-only for the service. |
| The layout is part of the replicated change | Rejected. New nodes must run before that change, and a node that was down throughout has no old group left to read it from. |
| Each node stores `layout.json`, and asks its peers | Chosen. |

The stored value only grows: a higher generation wins, and abandoned ids are a union. So the order in which a node hears the command, its peers and its
cluster directory does not matter. A query is one mutually authenticated connection on the peer port, and needs no common generation.

A healthy node asks once at its start, and then only when a connection names a transport that it lacks. During a change, or without a majority, it asks two random peers
twice a second. With an empty disk it asks *before* it starts. Otherwise the erased machines of a merged shard, started with an old cluster
directory, would make a first start among themselves and admit plans.

## Who deletes the predecessor

The first design had a `complete` request from the command. One premature request would have destroyed the only copy of the history, and a killed command would have left
both generations running. Now the queries also carry each node's stage, and a node deletes when reports younger than 10 s cover a majority of every new group.
Asking all nodes directly would take n² TLS handshakes for a round. The same reports guard the handover: a node refuses one to a successor without caught-up majorities.

## The command

It keeps no state but the successor, which it writes to the cluster directory before any node hears of it; a second sample of the traffic would give another shard map.
Each round reads all nodes' progress and derives the next step, so a retry is the same code as a first run.

An abort is a replicated change too. Deleting the successor after merely raising the configuration's version is unsafe: a second command could repeat the
handover with the new version, and end the predecessor without a successor.

A node that leaves does not forward requests to the new generation, because no message crosses generations. It drains its API before the handover, as at SIGTERM, and opens
it again after an abort.

The Java client's session file was keyed by the list of regions, so adding a region would have dropped every stored session silently. A successor now inherits the key.

`skyway reshard` and `reconfigure airspace` stay for the scripts that use them. They are thin callers of the code that `restore` needs anyway.
