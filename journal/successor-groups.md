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

## On separate machines

The rush at 20,000/s with TLS, tokens and emulated distances. Shard 0 had 6 cores a node, and added shards 2. The generators kept sending to the original nodes.
Each row is one run, without its first 15 s, in which the cold generators take up to 2.4 s. Nodes were killed when the copy began and when they saw the handover, and restarted 8 s later.

| change | copy | killed | refused or unanswered | slowest verdict during the copy | at the switch | `verify` |
|---|---|---|---|---|---|---|
| 11 regions to 12 | unpaced | 0 | 0 | **583 ms** | 225 ms | passes |
| 11 regions to 12 | unpaced | 2 | 0 | 425 ms | 328 ms | passes |
| 1 shard to 4 | paced | 4 | 0 | 350 ms, at the kills | **1,119 ms** | passes |
| 1 shard to 4; the load ended before the switch | paced | 0 | 0 | 135 ms | | not run |

Runs with kills had about 1,600 retries. The generators log only the last error of each second, and each was a closed or refused connection to a killed node.
After the first switch, eight commands changed capacities, an operator's settings and the token keys under the same load; the slowest verdict took 188 ms.

**The copy.** Unpaced, it reached about 150,000 plans/s, with collector pauses of up to 116 ms and a takeover of the busiest stream. I had expected the switch to be the slow step.
`CopyPacer` now stretches each page to four times its work, but keeps at least three times the rate at which the history was written. The copy of 82 s of the rush then took 45 s.
The paced and unpaced runs differ in topology too, so they do not isolate the gain; the change of regions was not repeated.

**The split misses the target of 500 ms.** For 5 s after the switch the p99 was 0.7 to 1 s. Of the 8,800 plans above 500 ms, 64% were stamped in the region whose killed node had just restarted,
and many waited mostly for their stamping.
I suspect cold code: a node of a single shard has never forwarded a request, and now forwards most of them. No profile confirms that, and no run separates it from the two kills at the same moment.

**A wrong default.** In the first test on real nodes, every successor reported itself active, because `ReplicaService.getGenerationStatus` had a default for tests and the server did not
override it. That is the report on which nodes delete the predecessor. The simulator has its own service, and could not show it. The method is now abstract.

Not run under this load: a merge, a region's removal and new corridors, which `LayoutChangeClusterTest` covers at 100/s; and archiving, which needs plans that are a day old.

## Details as built

These rules and values of release 0.4.0 are too detailed for the [manual](../README.md#documentation).

A group's members never change. Other regions, shards or corridors need a new *generation*: a whole cluster with its own id, groups, logs and
stores. A machine in both generations runs a replica of each, and is a *gateway*. No quorum spans two generations.

| rule | condition |
|---|---|
| copy | Each successor node reads the predecessor's decided plans from a gateway in its region, and keeps those that touch its partitions. Without a gateway it copies from its own group, and after 1 s without progress from any node of the predecessor. A successor has no automatic first start, and takes the predecessor's position clock, which follows its own in turn. A member is ready only while f + 1 wall clocks bound its service time from each side, within 5 s. |
| announce | A configuration change at position A names both generations. An abandonment or an archive closes it. |
| hand over | A second change is stamped at a position P > A + 5.5 s. The first that is admitted ends the predecessor at S = P + 1 s, unless an earlier change has *abandoned* that successor. |
| end | From the moment it sees such an attempt, a partition holds its watermarks at S, until the attempt fails. It acts on the commit of an entry at p only when no possible S is below p. That needs all streams closed through p − 6.5 s, or p − 1 s after an announcement. |
| start | The successor learns S from the copied plans, and stamps only above it. A partition uses no watermark until it has copied through S. |
| reroute | The predecessor refuses reads above S, and the plans without a verdict once it has decided through S. The node repeats both in the successor. A member that has seen a handover reports a position above S to latest reads. |
| delete | A member whose stores are synced 2 s beyond S makes S its group's origin, so nobody recovers from it with less. The predecessor stops once m voters of every new group have done so. A node that stays deletes its data only when it has done so too, and one that leaves only if a peer reports the successor's history. |

A successor's member that has never voted has forgotten nothing, but a copy of a disk from before its first vote looks the same. An *unused* disk therefore counts as empty until it is attested.
Beside at least one witness, it then counts as a witness with an empty log. There are two proofs that a disk is unused:

- The command marks the members that may found the group, before it starts any.
- The data directory is older than the layout, and has never held a replica of it. It records its log's position after its first recovery, and the layout records a position
  that all shards had decided before it was planned. A directory that recovered later has at least that position.

3. Each node records the layout below `nodes/NAME/` in its cluster directory. If that is read-only and the regions have at least doubled since `init`,
   the command waits until you have copied `layout.json` into it. Nodes that leave close their API, unless their group waits or no node that stays is running. One replicated change then switches all regions at one position. At that rate, verdicts took up to 1.1 s
   for five seconds after a split.

`layout change --rebalance` fits the shard map to the last 24 hours of traffic, or to `--traffic-minutes`, as a new shard count does. Each node samples the plans that it receives.
Nodes with fewer processors, or over 1.3 times as slow as the median in the last minute (unless they have just started), get less work. `--dry-run` prints the modelled gain.
