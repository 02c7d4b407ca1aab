# Nodes that load at the same time cannot repair each other's blocks

Reports: repair 1
Status: fixed

An independent tester (a model) stopped three nodes, deleted their index images, and flipped one bit in another live block on each. Every block had two good copies.
A node opens its peer port only after its load, so no repair got an answer. After 15 s each set its stores aside, and all three waited for a snapshot.

It needs damage on every node of a group, in blocks that a start reads: those without an [image](index-image.md), as at the upgrade from 0.3.0, or the last. One intact node suffices to repair the others.

**Fix.** A load that no peer has helped binds the peer port with a listener of its own, which serves intact blocks and nothing else, until the load ends (`StoreRepair.serveDuringLoad`).
The first node that is repaired stops serving, but one intact node suffices. Nodes that reach their damage more than 15 s apart can still miss each other; `skyway salvage` then reads `corrupt-N`.

**Test.** `test_nodes_that_start_together_repair_each_other` failed before.

**Rejected.** Opening the node's own listener before every load. Peers take an open port for a running node, at a rejoin and in `cluster attest`, and would read its empty layouts.
