# A connected majority waits for an operator

Reports: known 1, recovery 9, core 4
Status: partly fixed

Independent testers (models), areas core and recovery, found this.
A connected majority with intact disks refused everything: after overlapping failures or partitions, or after a full restart with a node missing or a link broken.

**Cause.** A restarted or suspended member could not prove that its disk is not an old copy, so it needed more answers than a majority has. Silence or a refused connection suspended a member, and nobody relayed an answer.

**Fix.**

- A voter keeps a restart record in `/dev/shm`. A process whose log matches it [resumes](../docs/protocol.md#recovery) with a majority of voting or resumed members, of which one votes.
- Only a leaving member causes a suspension, and only if it needs proxies. A firewall's reject looks like a stopped process, so a refused connection no longer counts.
- A recovering member exchanges frames with unreachable peers through a third one. That changes no quorum.

| hazard | what the node does |
|---|---|
| an old or empty disk, or another copy of the data directory | The log lacks the record's sequence number or incarnation. The start is ordinary, and clears the record. |
| an old disk with its own record, on the node's earlier machine | The later process's incarnation supersedes it. After an attestation or a forced recovery, every voter knows that one. |
| two processes under one name on one machine | The second cannot lock the record, and runs without one. |
| a reverted snapshot of disk and memory | The record is void once the wall clock has stepped by 2 s against the uptime. So is an incarnation for which a peer echoes another process. The other quorums get 2 s first. |
| another local user | The directory must belong to the node's user, with mode 700, on a tmpfs. Otherwise there is no record, and a warning. |
| deleted clusters | The newest 1,024 records stay. |

The systemd unit needs no change, by systemd's source: `PrivateDevices` binds the host's `/dev/shm`. It was not run under systemd.

**Model.** The C++ model of one stream, outside the tree, got restarts within one boot, and earlier machines that start again with their old disks and records. For the final rule, 18 exhaustive searches of 3 or 4 members and 230,000 seeds of 3 to 12 found no violation.
These weakened rules each lose a committed entry:

| weakened rule | members |
|---|---|
| resume with an old disk, or from a process that had not recovered | 3 |
| resume with a new counter, which hides a suspension | 3 |
| resume with any majority of witnesses (the first design) | 3 |
| resume with f + 1 voting or resumed members instead of m (the second design) | 8 |
| resume without any voter (the third design) | 3 |

**Cost.**

- One write to a tmpfs for each log sync, one flag in frames, one peer message and one log operation.
- With fewer than f + 1 other voters, a power loss or a lost disk now waits for the missing nodes or an operator. It used to recover by proxy if those had been down for 30 s, or 1 s with a closed port.
- A disk and its record can still be old together in two cases, in which a paused process was already unsafe: a reverted memory snapshot that passes all checks above, and a forced recovery or attestation while a missing node still votes.
  Both matter only if every node that knows better is unreachable.

**What is left.** After a reboot no disk can prove that it is current ([Recovery](recovery.md#what-cannot-be-done), first row).
After a stop of all nodes, a bare majority cannot know whether the missing nodes have continued with copies of some of its disks, on other machines and by an attestation.
A SIGTERM that ends the majority suspends the silent members, so that the leaving one can return after a reboot. By the second row, those then cannot also complete any majority.

**Failed attempts.** The third design also resumed after a stop of all nodes, and was landed with the assumption that a moved node's earlier machine does not start again. An independent tester (a model) of this fix
moved nodes by `attest` and by `--force-recovery`, started the earlier machines, and got a double booking. `ResumptionTest.waitsOnEarlierMachineWithMemberThatMissedAttestation` failed likewise.
A record that expires would be safe only if every attestation and forced recovery waited for as long; that was not built.
Dropping only the suspension after 30 s made every process crash beside a silent machine need an operator, so it was not kept until the record existed.

**Tests.** `ResumptionTest`, `RestartScheduleTest`, `RestartRecordFileTest` and `RecoveryCommandsTest.resumesKilledNodeUnlessDiskIsOld`. Four of seven simulator seeds restart nodes within one boot.
`lab/known-bugs/run.py majority-waits-for-attestation` shows each remainder.
