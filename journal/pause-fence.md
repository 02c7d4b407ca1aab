# Fencing a paused process

**Problem.** The model of [restarts](bug-majority-waits-for-attestation.md) lost an entry in this schedule, and `PauseTest` reproduced it with the real classes:

1. C is down, and A holds its absence or its proxy. B crashes, and A's process is paused.
2. A's disk is copied to a new machine. C returns, both are attested, and they commit x. The disks are current, and B is stopped.
3. They become unreachable. A's earlier process continues, still as a voter. B recovers from it, and the two decide without x.

| option | result |
|---|---|
| Peers refuse the node's earlier address | Not built. B may still have the earlier cluster directory, a DNS name can move without a change, and proxies give each node other addresses. |
| Absences and proxies expire without a majority | Not built. The last voter has no majority while its peer reboots, so either reboots would need an operator or attestations would wait for minutes. |
| A paused process recovers as after a reboot | Not built. With one of three nodes down, every long pause would need an operator. |
| A paused process resumes, and needs one voter | Chosen. |

**Rule.** A process that finds 10 s between two of its steps stops voting before it handles a frame, takes the next incarnation, and withholds its proxies until it votes again. One voter's answer lets it vote again, as does any other quorum. [An even group needs more](bug-earlier-process-helps-empty-disk.md).
So does a majority of paused processes, after 2 s in which every reachable peer can supersede them.
An attestation counts once the attested process has run for 10 s, so an earlier process that has been paused since the copy has been paused for that long.

**Why this is safe.** After the attestation, every process that does not know the new incarnations has been stopped, or paused for 10 s. None of them votes. The missing members are stopped, so the paused ones are no majority unless a majority was moved. Otherwise the paused, resumed and proxy quorums need a voter, and a disk quorum
includes a disk that has the new incarnations. Any voter thus supersedes the earlier process, whose incarnation plus one is still below the moved node's counter. Before this rule a paused voter continued without any answer, so the new quorum admits no new schedule.
The C++ model does not have the rule; the evidence is the two tests and this argument.

The limit is 10 s because a replica without a majority stops calling plans active after that time, so the same pause ends its answers. A shorter one would turn a starved host into a wait for an operator.

**Cost.** If a node is missing, and the last voters pause for 10 s while others restart, the group waits for `cluster attest`. That is step 3 as its members see it.
Of 600 simulated schedules of pauses, restarts and partitions beside a failed minority, 27 needed an operator only with the rule. In 26 no voter was left. The other one was [a bug](bug-pause-drops-proxies.md).

**What failed.** The first version had no quorum of paused processes, and restarted their clocks like any recovery. The simulator pauses all machines to skip time. Seed 61 then waited for an operator beside a failed minority,
and in seed 48 the position clocks fell back to the log, so a skew between shards never ended. A paused voter now keeps its clocks.

**What `attest` detects.** The kernel accepts connections for a paused process, so the command refuses while the peer or API port of a missing node keeps a connection open for 2 s. A proxy in front of a stopped node closes it.
It also refuses empty disks and changed incarnations. A peer that knows a later incarnation than a disk's own proves no old copy: a start without the data volume leaves one too.

**What is impossible.** Let the earlier process keep running behind a partition, or let a hypervisor suspend its machine together with its clocks. It and B then see exactly what they see when B merely restarts beside a failed C.
They must continue there, and no message from the attested side reaches them. Only a lease could separate the cases, which is the second option above, and a stopped clock defeats that too. An old copy of a disk likewise [looks like an intact one](recovery.md#what-cannot-be-done).
The same holds for a majority whose members were all paused and moved, and which then continues behind a partition: it sees only a pause beside a failed minority.
These remain in the operator's statement.

**Tests.** `PauseTest` failed before with `watermark superset is violated`, with an absence and with a proxy. `test_paused_process_of_a_moved_node_neither_commits_nor_answers` uses real processes, and fails with 0.3.0.
