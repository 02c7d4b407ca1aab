# A layout change waited for a region that was down or cut off

Reports: v4 maintenance 8, v4 maintenance 9
Status: partly fixed

An independent tester (a model) of the operator's tools found both. A node that reached no peer, but whose API answered, blocked its own removal, any other change and `layout abort`.
And no shard could be split while a region was down, because the command required that region's new node.

**Cause.** The command had two rules: wait for every node that answers, and for every new node. Neither protects a plan. The nodes themselves refuse a handover without a
majority of every new group, and `FounderSelector` decides who may start a group.

**Fix.** `NodeAvailability` decides whom the command waits for, and nothing else.

- A node whose positions have stood still for 10 s, while those of majorities advance, counts as down.
- A new node need not join if its region keeps at least one node, and all of those are down. It starts later with an empty disk, and recovers as an erased member does.
- A cut-off node's report that its group has run still forbids a start of that group. A member without an incarnation is no founder.
- A node that has not heard of an abort gets no preparation, which it would refuse.

| how to recognize a cut-off node | assessment |
|---|---|
| its report of a missing majority | not built: no member of a new group has one before the start, and a node can have a majority but be stuck |
| **no advance of its positions** | chosen: one rule for old and new nodes, from fields that 0.4.0 reports too |

| which new nodes may be absent | assessment |
|---|---|
| those that an option names | not built: the documented command would still hang |
| any minority | not built: the change would start as soon as the operator has started the second of three machines, and a wrong address would go unnoticed |
| those of a region without a running node | my first rule. By reading, it would have replaced a lost node without waiting for its replacement |
| **those of a region whose remaining nodes are down** | chosen |

**Tests.** `NodeAvailabilityTest`, and the first two of `test_layout_maintenance.py`. They were not run without the fix; the tester's scripts show both bugs on release 0.4.0, and pass now.

**Cost.** A cut-off node delays the command by 10 s. An absent new node is not marked as [unused](../docs/protocol.md#unused-disks), so until it has joined it counts as a lost disk: with three regions,
the loss of another disk of its group then needs a salvage, not only an attestation. The command still waits for a new node of an added or working region that has never joined; abort, and omit or replace it.
`test_change_completes_without_the_node_of_an_added_region` expects that wait. Ending it needs a way to tell a late machine from a wrong address, such as an option that names the node.
