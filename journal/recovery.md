# Recovery: witnesses, suspension and attestation

## Problem

An independent check of real nodes found two faults in the first rule, "vote after catching up with f + 1 voters or 2f + 1 disks".

- **Silent loss.** With two of three disks erased or corrupt, all nodes served within 5 s, forgot an acknowledged plan and gave its
  airspace to another. An empty disk counted among the 2f + 1.
- **Needless outage.** With a minority down, one ordinary restart stopped the cluster until a missing region returned: 1 of 3 down and
  one restart, or 5 of 12 and two. The only exit was `--force-recovery`, which can lose plans.

The simulator had missed both. It never damaged more than a minority of the disks, and restarted every node before it required progress.

## What cannot be done

An old copy of a disk looks intact. So in each row the running members see the same frames in two histories, and must act alike.

| goal | the history that looks the same |
|---|---|
| Resume when the missing and the restarted members could be a majority, and nothing was recorded | They committed a plan without the others, and then the restarted ones got old disks. |
| Resume because of a record, and still let a cut-off member join any majority at once | It joined the restarted members. So a silent member was suspended only after 30 s, and [now](bug-majority-waits-for-attestation.md) not for silence alone. |
| Resume by itself when all holders of the record restart, and also let an operator resume any majority | An operator resumed the missing members with some holders, whose disks are now old. |
| Start a new cluster by itself without every region | The empty majority was erased. |

## Options

| option | result |
|---|---|
| Count a disk once it holds a promise | An erased member fetches promises while it waits, and counts after its next restart. A model of 3 members loses a plan. |
| **A witness mark, synced when a recovery ends** | Chosen. It costs one sync at a disk's first start. |
| Count proxies like voting peers | Two recoveries need not meet, so a forgotten vote counts. A model of 7 members loses a plan. |
| **Every member has answered or has a proxy** | Chosen. |
| Store proxies, so that they survive a restart of all | An attestation can bypass the holder, whose stored proxy is then false. A model of 3 members loses a plan. |
| Suspension as a change of membership | Undoing it needs all remaining members, and a smaller majority would break the promise of a majority of all regions. |
| **Suspension as a special incarnation** | Chosen. The rules for a restart already discard the votes, so it needs no record type and no new quorum. |
| Tolerate f old disks beside any empty ones | One corrupt disk of three would need an operator after each power loss. |
| An attestation as a start option | It would stay in a unit file and cover a later old disk. The statement now names one incarnation and is never stored. |

The models were C++ programs of one stream, outside the tree: 25 exhaustive searches of 3 and 4 members, and a million random schedules
of 3 to 12. Each weakened rule failed in them.

## What each part gains

| part | without it | test |
|---|---|---|
| witness mark | the silent loss | `waitsWhenMajorityOfDisksIsLost`, and `waitsWhenBothCopiesOfAcknowledgedPlanAreLost` with real processes |
| confirmation round | The answers need not have coexisted, so a later recovery can miss the incarnation. The model broke only that lemma, and lost no plan. It costs one round trip, except with f + 1 voters. | `votesOnlyAfterSameIncarnationsEchoLaterTime` |
| suspension and proxies | the outage, until an operator acts | `resumesByProxyWithIntactOldAndEmptyDisks` |
| 1 s timeout, and the wait at SIGTERM | a restart within 30 s of a failure needs an operator | `suspendsSilentMemberWithinTwoSecondsOfHandover` |
| attestation | 7 to 10 of 12 disks resume only with a possible loss | `resumesWithoutLossOnlyAfterAttestation` |

A frame grew by 1 byte for recovery, and by 12 more while a member is silent or suspended.

## Found while building

- Members that resume from a common pause all find each other silent for over 30 s. Silence now counts only while a member has a majority.
- `--force-recovery` lasted for the life of the process. A suspension starts a second recovery in the same process, which could have been
  forced too. The option now ends at the first vote.
- The confirmation could let a forced recovery start a new epoch one round trip before a normal quorum completed. It now waits for that quorum.
- A forced recovery took its origin from every peer that it had heard. One late frame of a dead member named a store that no survivor
  had, and all waited for that snapshot. Only the answers count now. `keepsPositionsThroughForcedRecoveryWithWrongClocks` found it.

## Forced recovery with partitions

A node reports its lowest partition's checkpoint, and a forced recovery starts the history at the highest report. A review noted that
another partition can hold plans above that position which no surviving log has. Regions then differ, and a plan across partitions
can lack its reservation in one of them.

| option | result |
|---|---|
| An origin for each partition | Regions agree, but a plan can still be in only some of its partitions. Reasoned. |
| Copy such plans into the other partitions | Their verdicts may rest on cancellations that those partitions have lost. Reasoned. |
| Wait while any store has a plan that no log has | Safe, but the operator's only remedy is to erase what may be the last copy. |
| Truncate the stores in place | Five kinds of index keys and a partial block would have to change atomically. |
| **Rewind each node's stores to their lowest checkpoint, by copying** | Chosen. It needs no message: the log is released only through that position, so a rewind is like a checkpoint that never happened. |

The copy takes time and space in proportion to the store; it was not timed. A node with unequal checkpoints and an empty log also reports
lost data, so a start with all logs erased waits for `--force-recovery`. `ForcedRecoveryTest` covers both. A survivor that is not
restarted with the option does not rewind.

## Two processes under one name

Each answered the other's incarnation with a higher one, 11,000 times in 40 s, and neither voted. The conflicts alternate strictly, so
whichever process stops answering leaves the other running, with no agreement between them. A process exits at its eighth conflict with one
nonce, or at its fourth if it was voting at the first. So a replacement wins, because the peers' addresses usually lead to it. One conflict
is not enough: an ended process can leave higher incarnations that only some peers know. A supervisor that restarts the loser makes the two
alternate at the pace of its restarts, each time with the error in the log.

## Details as built

These rules and values of release 0.4.0 are too detailed for the [manual](../README.md#documentation).

| quorum | the member has caught up with (its own disk counts as an answer) |
|---|---|
| resumed | 2 s after it has resumed: every reachable peer, and m voting or resumed members, of which one votes; each other member is absent for all of them, or has a proxy. Or every reachable peer, and m members that were only paused |

Without a quorum it [waits](../docs/operations.md#recovery), and after 3 s reaches missing peers through a third member.

| term | rule |
|---|---|
| resumption | Before a voter reports a sync, it writes its incarnation and log position to a *restart record*, which a reboot erases. A process whose log matches it takes the incarnation plus one, so whatever superseded its predecessor supersedes it too. So does a process after a pause of 10 s. |
| absence | A majority has had no frame from the peer for 30 s. It ends with the peer's next frame. |
| suspension | A majority has had no frame from the peer for 1 s, and the peer has left or refuses connections, or any member is leaving. Its incarnation is raised, so it must recover. |
| proxy | The holder has caught up with m voters that synced the suspension and report no fence or limit, so it has all that the suspended peer's votes committed. It ends with either incarnation, but a paused holder only withholds it until it votes again. On SIGTERM a node waits up to 2 s for its peers' proxies. |
| attestation | The operator states that a witness's disk is not old, and that the missing members and its earlier machine are stopped. It names one incarnation. It counts once that process has run for 10 s, so a paused earlier process has stopped voting, and no restarted member can recover from it. |
| origin | The position of a restore. Members with a lower store fetch a snapshot before they vote. |

Two processes under one name keep raising their incarnations, until the one that voted first exits. Peers refuse the earlier process of a [moved node](../docs/maintenance.md#move-a-node). A node also exits if an earlier release forced a recovery without its disk.

| Situation | What to do |
|---|---|
| A minority has been silent for 30 s, and other nodes were killed without a reboot | Start them. They rejoin if one node still votes. A pause of 10 s ends its vote until another voter or a paused majority answers. |
| A minority is down, and another node must restart | Stop it with SIGTERM, and start it. It rejoins, also after a reboot or with a new disk. |
| A minority is silent, crashed nodes have lost their disks, and fewer than six have data | Bring a missing node back. Otherwise proceed as for a majority of erased disks. |
| A suspended region returns to a side of fewer than six voters | It cannot complete that side's majority. Bring another region back, or stop the others and run `skyway cluster attest`. |
