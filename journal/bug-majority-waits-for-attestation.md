# A connected majority waits for an operator

Reports: known 1, core 4
Status: partly fixed

Independent testers (models), areas core and recovery, found this.
A connected majority with intact disks refused everything: after overlapping failures or partitions, or after a full restart with a node missing or a link broken.

**Cause.** A restarted or suspended member cannot prove that its disk is not an old copy, so it needs more answers than a majority has. Silence alone suspended a member, and nobody relayed an answer.

**Fix.**

- After 30 s of silence a member is only *absent*, so it can still complete any majority.
- That suspension had let a crashed peer recover by proxy. Instead a voter keeps a restart record in `/dev/shm`, and a process whose log matches it [resumes](../docs/protocol.md#recovery) without the absent members.
  So a member resumes only where it used to recover by proxy with any disk.
- A recovering member exchanges frames with unreachable peers through a third one. That changes no quorum.

| hazard | what the node does |
|---|---|
| an old or empty disk, or another copy of the data directory | The log lacks the record's sequence number or incarnation. The start is ordinary, and clears the record. |
| an old disk with its own record, on the node's earlier machine | The later process's incarnation supersedes it. |
| two processes under one name on one machine | The second cannot lock the record, and runs without one. |
| a reverted snapshot of disk and memory | The record is void once the wall clock has stepped by 2 s against the uptime. So is an incarnation for which a peer echoes another process. |
| another local user | The directory must belong to the node's user, with mode 700, on a tmpfs. Otherwise there is no record, and a warning. |
| deleted clusters | The newest 2,048 records and start markers stay. |
| a record that is deleted while the node runs, as by `RemoveIPC` | A write checks the path at most every 100 ms, and creates the file again. |

The systemd unit needs no change, by systemd's source: `PrivateDevices` binds the host's `/dev/shm`. It was not run under systemd.

**Attempts.** The C++ model of one stream, outside the tree, got restarts within one boot, and earlier machines that return with their old disks. Each of these rules loses a committed entry in it.

| rule | how it ended |
|---|---|
| resume with an old disk, with a new counter, or from a process that had not recovered | weakened on purpose |
| resume with any majority of witnesses, or with f + 1 voting or resumed members | rejected by the model |
| resume with any m resumed members, which also covered a full stop | Landed with the assumption that a moved node's earlier machine does not start again. An independent tester (a model) started it, and got a double booking. |
| the same, if one of them votes | Landed. That tester paused the earlier machine instead, with the same result; the model had lacked that step. |

The next version took an absence from any one voter. A further independent tester (a model) let the absent node return while that voter was paused, and got a double booking after an attestation.
Now every answering member must share the absence, and the restart record keeps a member's own view. The test, now `ResumptionTest.waitsOnlyBeforeVersion6IfItHadHeardMemberThatVoterStillFindsAbsent`, failed before.
That also ended a wait which the tester saw after two crashes within a second (`resumesBesideVoterThatHasJustResumed`).
The tester noted too that an old disk loses the count of resumptions, so the reported incarnation can repeat. Future stamps now take their residue from the incarnation itself, modulo 32 µs instead of 8.

The first two landed versions also suspended nobody for a refused connection, which a firewall can cause. A disk that was lost beside a stopped node then needed a forced recovery, so that was undone.
A record that expires would be safe only if every attestation and forced recovery waited for as long; that was not built.

`recovery-model-restarts.patch` has the present rules, with the shared absence. Of its 130 checks, 129 give the expected result: no violation with these rules, and one with each weakened rule.
Seed 69922 of 3 members breaks a lemma: two members are attested while the missing one runs, which the statement denies, and a disk is then erased. The other 999,999 seeds of 3 to 12 members pass.
Two weakened rules left the list, because no search breaks them once an absence is required: to resume from an unfinished recovery, and with f + 1 members.
The model still loses an entry if a node is attested on a new machine while its earlier process is only paused and holds an absence. By reasoning, the proxy that it held before had the same effect.
A [pause fence](pause-fence.md) now prevents that loss, with an absence and with a proxy. It adds one wait: all voters pause for 10 s while a node is missing.

**Cost.** One write to a tmpfs for each log sync, two flags and masks in frames, one peer message and one log operation.
Beside a silent minority, a power loss or a lost disk that leaves fewer than f + 1 voters now waits for the missing nodes or an operator. After 30 s of silence it used to recover by proxy.

**What is left.** That wait, because no disk can prove after a reboot that it is current ([Recovery](recovery.md#what-cannot-be-done), first row). A suspended member, also behind a rejecting firewall (second row).
A full stop, and a crash in the first 30 s of a silence: the missing nodes may have continued with copies of the waiting disks.

Since cluster version 6, [a resumption needs no absence](needless-attestations.md), and a full stop of under 10 s needs no voter. That file lists the waits that remain.

**Tests.** `ResumptionTest`, `RestartScheduleTest` and `RestartRecordFileTest`. Four of seven simulator seeds restart nodes within one boot.
`lab/known-bugs/run.py majority-waits-for-attestation` runs the fixed and the open cases.

Those cases are now `test_connected_majority_decides_without_operator` in `lab/system-tests/test_restarts.py`.
