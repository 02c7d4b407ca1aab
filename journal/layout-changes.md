# Changing shards, regions and corridors under load

## Problem

A new shard, region or corridor stopped the whole service and gathered its data on one machine. The goal: no refusal, no wrong verdict and no verdict
above 500 ms during such a change, also with nodes killed midway. The rules are in [protocol.md](../docs/protocol.md#layout-changes).

## Options

| option | assessment |
|---|---|
| joint consensus inside a group | not built: every stream would change its quorums in elections, fences and recovery, and a split would still need new groups |
| a successor only for the shards that change | not built: it copies least, but `Topology` and `ShardMap` are constants of every replica class. Entries, votes and deferred attempts hold node and partition indexes, so all would need a version. A store only appends, so a node that gains zones needs a second store anyway |
| **a successor generation of the whole cluster** | chosen: each generation is an unchanged cluster, and one mechanism covers shards, partitions, regions and corridors |

The price: every change copies the whole history, and a machine in both generations needs twice the disk and index memory meanwhile.

| how the predecessor stops at S | assessment |
|---|---|
| the sequencer refuses to stamp above S | the first design. The sequencer sees entries but no verdicts, and forgets both when the log is released, so it would need the partitions' state on its path |
| **partitions withhold watermarks and commits** | chosen: both may always be late, so the engine and the votes are unchanged. One comparison for each commit covers the 202, `pending` in a read, and the commit flag of a vote |

The delay from P to S is 1 s instead of the planned 10 s. A latest read between P and S waits for S, because the successor may already have acknowledged
a plan. The delay cannot be 0, because a commit at p waits until the streams are closed through p minus the delay. That is the one effect on a cluster without
a change: a 202 now waits while a watermark is more than 1 s behind the plan. No verdict does, as it needs that watermark anyway.

| how the successor gets the history | assessment |
|---|---|
| each old partition filters for each new one | not built: it needs messages between generations, a merge at the receiver, and one decoding for each new partition |
| **each new node reads the predecessor's listing, and filters it** | chosen: merging and failover exist already, and no message crosses generations. Every node decodes the whole cluster's plans on one thread, so the write rate must stay below that thread's |

## Measurements

Simulated time with the reference delays, 200 plans/s for 3 s across the handover, one run each. The simulator charges no CPU time. No plan was refused.

| regions × shards | machine killed, after the handover's submission | mean, ms | highest, ms |
|---|---|---|---|
| 5 × 1 to 5 × 4 | no | 54 | 66 |
| 5 × 3 to 5 × 1 | no | 54 | 66 |
| 11 × 1 to 12 × 1 | no | 72 | 241 |
| 5 × 1 to 5 × 2 | after 0.1, 0.9, 1.1, 1.2 s | 60 to 62 | 270, 300, 293, 286 |
| 5 × 2 to 6 × 2 | after 1.1 s | 64 | 394 |

A new region has no gateway, and polls the other regions. Its first verdicts thus wait for one or two more round trips.

One run on three real nodes, on one busy machine and without TLS, changed 3 partitions to 2 during the rush at 4,000 operations/s (93% writes, 4% of them excluded).
The copy of about 300,000 plans took 5 s. No operation failed, `verify` passed, and the slowest verdict of the whole run took 321 ms. The p99 of single seconds
rose from 57 ms to at most 123 ms during the copy.

## Checks

- An exhaustive model of two rival changes, two plans and three streams has no violation in 37.9 million states. Four weakened rules fail: no base version,
  a commit before the streams are closed, a commit past an undecided handover, and a verdict before the copy. Judging a handover by one shard's part alone,
  which broke the first design, passes here, because it can only withhold more.
- Nine rules were removed from the code in turn, and each makes `LayoutScheduleTest` fail. Three passed its first version: the hold by an undecided handover, the
  zones of a cancellation's targets, and the zones of a plan that was encoded with the old corridors.
- 1,200 seeds with all faults started 2,248 changes, of which 1,997 took over and the others were abandoned. All passed.

## Open failure

A later change [fixed it](bug-layout-change-stops-in-handover.md).

Seed 20028025, one of 40,000, makes no progress. A new group of three started while one member was down, and a second member's disk was erased before
the first had voted. A disk that was never used looks like an erased one, so two of three were empty, and recovery waits for an operator. In this seed the first member had lost
its old disk too, but a crash alone has the same effect. The simulator allows this schedule because it counts only replaced disks as damaged.

Seeds 20123193, 20134517 and 30000257 have the same cause. The predecessor has ended in each, so the waiting group's area has no service.
Of the last fifth of their submissions, 31 of 527, 0 of 938 (one shard) and 43 of 868 got a verdict.

| option | why it is not built |
|---|---|
| hand over only once every member has voted | no change could finish while a node that stays is down |
| let the predecessor's disk prove that the successor's was never used | it changes the recovery quorums, which needs a new safety argument, and does not cover new machines |

## Stalls after a time skip

Nine of about 102,000 seeds on f8f52c88 made no progress. Two are the open failure above. The other seven pass with these changes.

| seeds | cause | verdicts in the last fifth of the submissions | change |
|---|---|---|---|
| 20113645, 20126565, 20127161, 20160925, 20172481, 20198189 | `CopyPacer` counted a time skip of 160 to 6,136 s as a page's work, and delayed the next page by 276 to 18,410 s. One new shard thus had not copied the handover when the predecessor ended | 5 to 27% | a page is delayed by at most 1 s |
| 20125754, without a layout change | after a time skip of 13,592 s, one member of four logged positions at the new time, and all nodes crashed. Another member voted first, with a clock from its older log, and the others adopted it. The recovered positions then closed every stream 3.8 hours ahead of the clock, so that shard decided no plan | 22% | the position clock follows the lowest watermark once that leads it by more than the 5-minute budget, but never past the service time |

The threshold keeps future stamps, which lead by seconds, from advancing the clock.

## What failed

| first version | how it showed | change |
|---|---|---|
| the successor's first start took the wall clocks, as a new cluster does | 1 of 500 seeds: one node's position clock stayed seven months ahead, and it never served | the clock starts from the predecessor's decided position. A clock lag is inherited too |
| a successor that trailed the clock by 1.5 s refused plans | a handover that stayed undecided for 2.5 s ended in a 503 for a rerouted plan | such requests wait for the end of the copy |
| a successor judged deadlines before it had copied through S | 1 of 10,200 seeds: it answered 400 for an ended flight, which the predecessor then saved during its 10 s delay of a clock step | an expired plan waits for the end of the copy |
| a successor was ready with any service time | 1 of 40,000 seeds: its first start sampled three of five wall clocks, two of them two days behind. It took over within the 10 s delay of the correction, and answered 400 for a valid exit | a member is ready only while f + 1 wall clocks bound its service time from each side |
| only attempts and the configuration held the watermarks | by reading: a stored handover is missing from the configuration while a lower change is deferred | stored handovers count until they are applied |

## A successor whose clock ran on

Seeds 461 and 227 at 89b15f418, and 47000129 and 47000177 at dbdd65618, made no progress. In 461 all machines of the predecessor were down for 2.4 hours, and restarted with that
lag. The successor's new machines had only paused, so their position clocks had run on, and its other shards followed them. A successor follows its predecessor's clock, but the reverse rule was missing.
The successor thus found its copy 2.4 hours old for ever, and no node accepted the handover. Only `cluster confirm-time` or an abort would have ended that.

Now a gateway reports the successor's clock to the predecessor, which follows it as it follows another shard: by whole seconds, and never past its service time.
`predecessorFollowsClockOfSuccessorThatOutlastedItsDowntime` failed before. With the change, 461 passes at its commit. The two later seeds pass on a newer build, and so do seeds 1 to 240.

Seed 227 had the same difference of 1,165 s, and the checker skipped time 39 times to remove it. With the change the clocks meet, but the seed still fails at that commit: the checker's first skip
pauses a bare majority that it has just attested, which is the known issue majority-waits-for-attestation. It passes if the checker attests again. That skip has since been removed.

## The announcement's 6 s

A handover must follow its [announcement](bug-acknowledgement-waits-for-watermark.md) by 5.5 s, and the command announced only after the copy. It now announces once every copy is within 12 s of the present,
which a paced copy gains in that time. At 5,000 operations/s on nine nodes, the wait after the copy was 1.5 s; two earlier runs had 5.1 and 5.3 s. Four runs on saturated cores had 1.4 to 4.9 s.

The first version announced when it started the new groups, and passed every test. Under load it gained nothing: the nodes refused an announcement until the copy was complete, and the command spent 30 s on each refusal.
It was also wrong in intent, because a 202 waits for a late watermark while an announcement is open, and a copy can take hours.
