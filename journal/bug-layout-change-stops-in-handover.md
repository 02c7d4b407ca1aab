# A layout change waits after a failure in its handover

Reports: known 2, layout 7, layout 13
Status: fixed

The simulator and an independent tester (a model), area layout, found three ways in which a layout change stopped a cluster with intact majorities.

| trigger | cause | fix |
|---|---|---|
| The only live node that stays crashes. | Only gateways supplied the plans through the switch. The nodes that leave had closed their API, so nobody could submit the handover either. | After 1 s without progress, a successor's node reads pages from any node of the predecessor. A node that leaves opens its API again while no gateway reports. The command confirms the result at a node that answers. |
| All nodes crash in the handover while one is down. | A statement reached only a node's serving generation. | `/v1/recovery` lists each layout, and `cluster attest` resumes the groups of both. A node that leaves keeps its API open while its group waits. |
| A node misses the change, and another loses its disk. | A successor's unused disk counted as erased. | An unused disk can be attested, and then counts as a witness with an empty log. The wait for the operator is bug-unused-disk-needs-attestation.md. |

**The proof of an unused disk.** A missing record of the successor proves nothing: an erased node can recover in the predecessor before it hears of the change.
So `disk-history` holds the log's position after the directory's first recovery, and a layout holds a position that was decided before it existed. A lower
position proves that the directory is older than the layout. New machines have no such history, so the command marks them before it starts a group.

A rejected design let the peers record who has ever voted. A founder that joins through one peer, or a forced recovery, bypasses that record, and two erased disks would then lose plans silently.

**Model.** With the first rule, which needed no attestation, the recovery model passed 7 exhaustive searches (up to 20.9 million states) and 780,000 seeds of 3 to 12 members. Three weaker rules lose a plan: an erased disk with the mark,
an unused disk that counts as attested, and one whose old copy does not count as old.

**Tests.** `HandoverScheduleTest` has the schedules of the seeds 20028025, 20123193, 20134517 and 30000257, reduced to the waiting shard. Its 9 cases of progress fail without the fixes; the other 2 require a wait.
`DiskHistoryTest` covers the proof. `lab/known-bugs/run.py layout-change-stops-in-handover` runs the tester's scripts.
In the first two and the last seed, the unused member had also lost a log of another generation. If it had lost its whole directory, two of three disks would be erased, and waiting would be right.
The simulator takes the proof as given, and like the command it now waits for new machines before it starts a group.

**Cost.** Planning a change takes 1.2 s longer. `cluster attest` now covers a copy of a disk from before a change, which it used to refuse as empty. Without a gateway, each page takes a connection, and drained nodes reopen only after 10 s.
The peer protocol has a new flag and a new request, a layout a new field, and a data directory two new files.
