# A replaced node's earlier process helped an empty disk to recover

Reports: fixes 1
Status: partly fixed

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
| keeps voting behind the partition, or pauses for under 10 s | 0.4.0 | **Open.** |

**Cost.** Of twelve, six resumed nodes and one rebooted node wait for an operator, as in 0.4.0. A paused voter beside only five other voters now waits too.

**Open.** B, E, F and the earlier process see exactly what they see when B loses its disk while C and D are down, and the manual promises that B then recovers. The same holds for step 1.

| option | assessment |
|---|---|
| A recovery in an even group needs m voters, or proxies | Safe. With five of twelve regions silent, a reboot would need `attest`, and a lost disk `salvage`. Not built. |
| A voter without a majority stops counting after a timeout, which a recovery waits out | Both recoveries are alike, so the second would always find its voters expired. Reasoned. |
| Only a node that `reconfigure addresses` has moved needs m voters | It would cover planned moves, but no replacement at the same address. Not built. |
| With only n/2 voters, a node recovers only on the machine that ran its last incarnation, as a marker outside its data directory would show | That machine cannot also run the earlier process, so step 1 waits, while a reboot or a lost disk does not. It needs no message. A cloned machine would still pass. Reasoned, not built; the most promising. |

**Tests.** `ReplacementSchedule` generates the first and third rows, and `MoveSchedule` the second. Each failed with 6 and 12 members before its fix.
`RandomFaultTest.losesEntryOnlyInEvenGroupIfEarlierProcessStillVotes` expects the last row.
