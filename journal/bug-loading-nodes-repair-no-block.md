# Nodes that load at the same time cannot repair each other's blocks

Reports: repair 1
Status: open

An independent tester (a model) stopped three nodes, deleted their index images, and flipped one bit in another live block on each. Every block had two good copies.
A node opens its peer port only after its load, so no repair got an answer. After 15 s each set its stores aside, and all three waited for a snapshot.

It needs damage on every node of a group, in blocks that a start reads: those without an [image](index-image.md), as at the upgrade from 0.3.0, or the last. One intact node suffices to repair the others.

**Recovery.** `skyway salvage` reads `corrupt-N`. It reported all four partitions complete, and no plan in doubt.

**Test.** `test_nodes_that_start_together_repair_each_other`.

**Not built.** The port could open before the load. But peers take an open port for a running node, at a rejoin and in `cluster attest`, and would read its empty layouts.
