# A replaced node's earlier process helped an empty disk to recover

Reports: fixes 1
Status: fixed, except after [an attestation](bug-attestation-exempts-new-machine.md) or [beside stopped nodes](bug-earlier-process-counts-as-intact-disk.md)

An independent tester (a model) of this release's fixes found this by reading 0adb4060, and showed it on six real nodes, A to F.

1. E and F are cut off. A is killed, and recovers on a new machine from B, C and D. These four acknowledge a plan.
2. That machine stops, B loses its disk, and the cut moves to C and D. A starts on its earlier machine, without a reboot.
3. A resumes beside E. Then B has f + 1 voters, and A, B, E and F serve without the plan.

**Cause.** A superseded voter was thought harmless, because every majority discards its votes. But a recovery needs only f + 1 voters.
The others in two such recoveries number 2f, among n − 2 members. They meet only if n is odd, and the change had been argued only for odd groups.

| the earlier process | since | now |
|---|---|---|
| restarts beside one voter | 0adb4060, unreleased | Fixed: it needs m voting or resumed members again. |
| is one of f + 1 continuous members, after n/2 attested members let an empty disk recover | the same | Fixed: it needs m. |
| was paused for 10 s | 0.4.0 | Fixed from cluster version 6: in an even group it needs those m members too. |
| keeps voting behind the partition, or pauses for under 10 s | 0.4.0 | Fixed from cluster version 6: step 1 needs m peers on a [new machine](machine-marker.md). |

**Cost.** Of twelve, six resumed nodes and one rebooted node wait for an operator, as in 0.4.0. A paused voter beside only five other voters now waits too.
A node on a new machine beside exactly six voters waits for a seventh, or for `cluster attest`.

**Tests.** `ReplacementSchedule` generates the first, third and fourth rows, and `MoveSchedule` the second. Each failed with 6 and 12 members before its fix.
`MachineTest` has the cases that must still recover, and `test_half_of_group_recovers_node_only_if_earlier_process_has_stopped` runs real nodes.
