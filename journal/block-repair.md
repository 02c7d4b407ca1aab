# Repairing damaged blocks

## Problem

One flipped bit in `plans.blocks` on each of two nodes stopped three regions, although every block had two good copies and every log was intact. Nothing read old blocks until a backup did,
and a node that found damage set its log aside with its stores, and so lost its votes.

## Options

| question | option | assessment |
|---|---|---|
| what to fetch | the block's bytes, by checksum | Impossible: replicas end blocks at their own checkpoints, keep different plans as late ones, and store their own evidence |
| | **the plans of the block's range of positions** | Chosen. The node omits its own late plans |
| how to check them | trust the peer | A diverged peer, or one that has archived more, would leave a silent gap |
| | **the summaries at the ends of the intact neighbours** | Chosen. They cover home plans only, so the peer must also have no deferred attempt in the range |
| where to put them | in place | The peer's evidence can be longer, a bad sector stays bad, and a block and its descriptor do not change atomically |
| | **a file for each block** | Chosen. Only a read whose checksum fails looks there, so intact reads cost nothing more |
| how to ask | messages of the replica | They do not flow while a node loads its stores, which is when most damage is found |
| | **a query on the peer port** | Chosen. It costs a TLS handshake for each repair |

A sector holds parts of up to three blocks, so a repair takes the whole run of damaged neighbours. A peer starts no repair of its own while it answers, so two nodes cannot wait for each other.
The scrub reads with `O_DIRECT`, because the page cache would hide what the disk holds.

Damage that no peer can supply, in a descriptor or an index, sets only the stores aside. The log's base already makes a node wait for a snapshot when its store is behind.

## Limits

- A partition whose evaluation reads a damaged block [stands still](bug-evaluation-waits-for-block-repair.md) for the repair. Requests do not.
- The other files have [their own scrubs](bug-scrub-omits-indexes-and-log.md).
- A pass over 170 GB takes two days. That figure is calculated.
- Blocks in a range with a deferred attempt, as during another shard's outage, are not repaired until it is decided.
- The simulator has no files, so only unit tests and real processes cover this.

## Independent test

Three real nodes took 1,200 operations/s of `percolation`. All three had flipped bits, two of them in the same first block, and two had 100 to 200 KB of overlapping damage: the scrubs repaired 149 blocks within 45 s, and no node exited.
A node then started with a damaged block, a missing image and a damaged one. Two nodes with a damaged descriptor, and one with a damaged table, each exited once and copied their stores. A damaged run went unnoticed for two minutes, because nothing read it.
`verify` passed 248,871 plans, none of them refused. It found one [fault](bug-loading-nodes-repair-no-block.md). Archived ranges and late plans were not damaged.
