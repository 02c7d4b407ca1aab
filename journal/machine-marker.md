# When half of an even group may recover a node

## Problem

Let n = 2k, so that m = k + 1 and f + 1 = k. A node that recovers from k voters is unknown to the other k − 1 members.
If its earlier process still votes among them, they are k voters too, and can recover one of the first k that has lost its disk.
That [lost an acknowledged plan](bug-earlier-process-helps-empty-disk.md) on six real nodes.

Each recovery looks like a lost disk beside a silent minority, which must recover. So the rule needs evidence from outside the disk.

## Options

| option | result |
|---|---|
| Every recovery in an even group needs m voters, or proxies | Safe. With five of twelve regions silent, every reboot would need `attest`. Not built. |
| A voter without a majority expires, and a recovery waits that out | Both recoveries are alike, so each would find its voters expired. Reasoned. |
| Only a node that `reconfigure addresses` has moved needs m voters | It misses a replacement at the same address. Reasoned. |
| Only the half with member 0 may recover a node | Safe, but it refuses half of the reboots, and cannot be combined with a marker: the second recovery would use the other half. Reasoned. |
| Only a witness may recover from k voters | A copy of the disk on the new machine, and an old disk in step 2, lose the plan too. Reasoned. |
| A marker outside the data directory, and no message | The first idea. It fails when a node returns to an earlier machine: the marker is there, and the process that it replaces runs elsewhere. Incarnations do not show that, because failed starts raise them unheard. This variant loses an entry in `ReplacementSchedule` with 6 and 8 members. |
| An epoch of the machine in the incarnation's high bits | Two machines can take the same epoch, and a suspension erases the nonce that tells them apart. Reasoned. |
| **A marker, and a vector of machine incarnations that members exchange and store** | Chosen. |
| The marker on the data volume, so that a new pod keeps it | A snapshot of the volume, the usual way to replace a node, would keep it too. |

## The rule

A process without the highest machine incarnation in its marker takes its own incarnation as a new one. It writes the marker when it has a quorum.
Until then it needs one of these:

- m voters, or a disk quorum with m peers
- proxies, an attested peer, a resumption, or all n members, as before
- k voters for all of which this is its first incarnation, as after a missed layout change
- k voters and the statement `only_process`, which `cluster attest` makes. It says nothing of disks or missing nodes, so it also applies to an empty disk

## Why it is safe

Suppose that a set S of f + 1 voters recovers B, and holds superseded processes. Let Z be the one that was superseded first, by a recovery with the peers Q.
If S and Q share a member, its process in S is the one that answered in Q or a later one, so it knows Z's successor, and B discards Z's answer.

| group | why S and Q meet |
|---|---|
| n = 2f + 1 | Without Z and B, each has at least f of the other 2f − 1 members. Odd groups need no marker, and exchange no vector. |
| n = 2k, new machine | Without Z and B, S has k − 1 and Q at least k of the other 2k − 2. |
| n = 2k, same machine | They need not. Z held the marker's lock, so it had ended before its successor started. |
| n = 2k, proxies | S has no suspended member, because m voters know each suspension. Every other member is in Q. |
| n = 4 | A disk quorum had only two peers. A new machine now needs all three. |
| n = 2 | The only peer is in every quorum. Losing its disk beside an earlier process exceeds f = 0. |

A stale marker is noticed because two sets of k among the n − 1 peers meet.

## What remains

- The argument covers a later quorum of voters. A [disk quorum](bug-earlier-process-counts-as-intact-disk.md) takes the earlier process for one of its f old disks.
- A clone of a whole machine passes for the original if it has the same file system, machine id and MAC addresses. So does a container whose directory is cloned block by block.
- Before the finalization the rule is off, as in 0.4.0. Markers are written already, so the finalization starts no wait.
- On a file system without creation times the marker never matches, so each start counts as one on a new machine.

## Cost

In an even group a frame and a member record grow by 8 bytes for each member. A link sends only the bytes that change. A machine's first recovery syncs one more file.

With the Helm chart the marker lives as long as the pod. A pod that got SIGTERM recovers by proxy. One that was lost waits only while exactly five other regions of twelve are silent.

In one simulator seed of five, every reboot is now a start on a new machine. Seeds 70000001 to 70000400 passed. They counted 42 runs that needed `attest` (10.5%; 9.4% of 2,000 before), and none for a new machine.
That says little about this rule: only one seed in eight has 4 or 12 regions, so about ten seeds could reach it.

On six real nodes, the tester's schedule lost the plan before the change. After it the replacement waited, the first plan got 503, and all six agreed after the partition. Each ran once.

## A test that depended on its seed

The longer frames made `BareMajorityTest.startsNoElectionForStallAtTheEndOfPartition` fail. It failed for 2 of 12 seeds both before and after the change.
In those, the rejoining members catch up from live frames within the stall, so a current majority rightly replaces the stalled leader.
A stricter count of lagging peers changed neither seed. The test now allows that election only after a catch-up, and still fails without the check that it was written for.
