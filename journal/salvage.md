# Salvage instead of a forced recovery

## Problem

`--force-recovery` rebuilt a shard online, from whichever disks answered. Four passes of fixes left six open bugs: verdicts were reversed, replicas diverged, two recoveries overlapped, a rollback lost plans,
and some survivors waited for ever. Each fix added a state to the running protocol, and the result depended on which node started first. With all nodes stopped, the same evidence is a fixed input, and the result can be a function of it.

## Options

| option | result |
|---|---|
| A fifth pass | [One bug](bug-forced-recovery-reverses-verdicts.md) has no fix while a recovery must decide every surviving entry: three histories leave the same disks. |
| Cut all stores at their lowest common position | It discards the healthy shards' plans. It failed in the model below, with unreported losses. |
| Merge all evidence offline, report the rest, and restore | Chosen. One shard's disaster now stops every shard. |

A Python model outside the tree ran 100,000 random histories of three partitions against the merge, replay and repair rules. It has no generations and no corridors.

## Rules

1. **Every stored verdict stays.** A partition stores each plan that touches it whole, so `PlanMerger` merges by position and needs one copy. Replicas of a partition are compared by digest, and only the best is read, except where it is damaged or has deferred an attempt.
   Any other source that covers a plan's home zone must have the same plan.
2. **Logs are replayed by a learner.** `LogLearner` takes the commit indexes in the logs, and the votes of a majority's last states. Watermarks come from committed horizons. `GenerationReplay` runs one real engine for each partition, up to that partition's known position.
   That is a legal replica which hears nothing more, so its verdicts are the old cluster's. An entry that it cannot decide is *in doubt*.
3. **A shard is complete** if the latest witness logs of half its members survive, because they meet every majority. An entry that none has was never committed, and the fence keeps it so. A stored crossing plan that those logs lack proves that they are old copies.
4. **Plans in doubt are not saved.** Filed again, one that was reported excluded can be admitted beside its retry, and a diversion can free the route that is being flown. Only a committed plan of freezes alone is filed again: it has no other verdict than admitted.
5. **Overloads are repaired.** `OverloadRepair` inserts the live plans into an empty engine: started flights, constraints, and then other flights, each by the position through which it is known to be active.
   A flight that has not started is cancelled. Any other plan is replaced by the part that fits.
6. **Damaged zones wait.** They are a change of the replicated configuration, so they survive backups and layout changes, and their release needs no new mechanism. A freeze would have excluded the resent flights for good.
7. **A majority of each old group is fenced.** With f + 1, half of twelve could run on, and one rebuilt machine would complete their majority. A node that polls an absent member, and finds the successor there, records that and exits.

## What changed while building

| first idea | why it failed | result |
|---|---|---|
| One engine for all zones, with the entries in doubt left uncommitted | The engine judges those too, on zones whose plans are lost. An entry whose target was lost would count as inadmissible, and leave later worst cases (reasoned). | One engine for each partition |
| Connect the real `Worker`s in memory | They need writable stores, timers and a network, and void a missing part as soon as a watermark passes. | The engines, and a tally of 30 lines |
| Every zone below the highest known position is damaged | Nodes never stop at one instant, so that is every zone but one. The highest may have lost plans too. | Rule 3 |
| Read a store only up to its first damaged block | One bad block from January would lose the rest of the year. | Later blocks are kept; the known position ends at the gap unless another source fills it |
| Remove a failing cell from a cap | One flight in the air would open a permanent closure for good. | The cap applies there again from the slot after that flight |
| Issue the origin as the token of a kept plan | The first start extends the lost range beyond the origin. | The node's clock position |

## Limits that no design avoids

- A plan in doubt may have been acknowledged. The disks do not tell.
- The repair can withdraw another flight than the one whose cancellation was lost.
- An original id follows one target, and 0.3.0 recorded none. If a lost amendment had other targets, or is from that release, its kept targets stay active until their owner cancels them.
- A log that has lost whole segments at its end, or whose end reads as zeros, looks current.
- An old copy of a whole quorum looks current unless another shard contradicts it. The operator says so with `--lost`.
- A node that reaches no address of the successor, or runs an earlier release, does not hear it. Only the fenced majority stops it.

Release 0.5.0 changed [what each input proves](salvage-sources.md), and [continues without a lost change or archive](bug-salvage-stops-without-change-or-archive.md).

## Tests

The simulator's disks are written out as real data directories, and the real command's code salvages them. `SalvageResult` checks every result without the engine: each stored plan and each verdict that a client saw is kept unchanged, or reported;
the serial rule holds through the cut; the active plans fit together; and each missing plan lies in damaged zones. `RandomSalvageTest` loses random disks under load, faults and layout changes, and adds old copies.

| run | result |
|---|---|
| 212 seeds of random losses | 1,938 verdicts from logs and 1,476 plans in doubt; no check failed |
| The same with a planted fault: a missing part is void; every part is committed and every zone known; one log is a quorum | 6 of 25, 2 of 26 and 1 of 34 seeds failed |
| 167 seeds in which one of two shards loses 20 s | Only one withdrawal, so this says little about the repair. The next run replaced it. |
| 1,000 histories of 300 plans that were all admitted | 201,560 withdrawals, 35,811 of them with a remainder. At first 5 of the first 300 failed: the repair's engine had evicted the old slots of long flights. It now evicts nothing. |
| Three regions with two shards and TLS, killed under 600 mixed operations/s, 9 s after one node; six sets of surviving disks | None of the clients' 10,144 verdicts changed. With two or three disks of each shard, all were kept. With one current disk of each, 40 were in doubt and none was lost. |
| A disk that a forced recovery of 0.3.0 had given up, beside a current one | It was merged, and changed the result: the current store had no checkpoint beyond the fork, so the digests agreed. States of an earlier epoch are now skipped. |

The forced recovery's scripts are in commit 9e396532, under `lab/known-bugs`.

| script | test |
|---|---|
| `forcing_all_shards_drops_plans_of_survivor`, `forcing_all_shards_waits_for_empty_nodes` | `SalvageShardTest.reportsChainOfCrossingPlanUnlessItIsStored`. The script expected the three verdicts; without a checkpoint the test expects exactly those three in doubt. |
| `forced_recovery_splits_crossing_plans`, `crossing_plan_rests_on_lost_plan --lost-target`, `verify_fails_on_exclusion_with_lost_core` | `SalvageShardTest.keepsCrossingPlansAndChangesThatOneShardMissed`; on nodes, `SalvageTest.successorServesKeptPlansAndGuardsDamagedZones` |
| `crossing_plan_rests_on_lost_plan` | `SalvageShardTest.withdrawsOneFlightAfterLostCancellation` |
| `copy_of_survivor_is_superseded` | `SalvageShardTest.decidesFromLogOfOnlySurvivor` |
| `empty_node_copies_superseded_disk` | `SalvageTest.oldNodeExitsPermanentlyOnceItHearsSuccessor`, `SalvageInputTest.refusesForkedDisk` |
| `forced_shard_never_serves_after_archive` | `SalvageLayoutTest.requiresArchiveThatSurvivorPredates` |
| `survivor_resumes_earlier_layout`, `survivor_of_earlier_generation_waits`, `survivor_of_one_shard_waits`, `rollback_omits_second_survivor`, `removed_survivor_deletes_last_copy` | `SalvageLayoutTest.keepsPlansOfSurvivorsThatMissedChanges`; on nodes, `test_salvage.py` |
| `rollback_drops_successor_log`, `survivor_resumes_earlier_layout --case=missed-deletion` | `SalvageLayoutTest.keepsPlansOfSurvivorThatStoppedInHandover`. It stops the survivor 0.75 s after the last plan instead of 0.15 s, because one log proves its last commits only later. The script also passed if the cluster waited. |
| `rollback_ignores_later_layout` | `SalvageLayoutTest.mergesSurvivorsOfDifferentGenerations` |

## Cost

One store of synthetic flights with 21 cells, 2 million a day and booked up to a day ahead, on three cores of a shared machine with a load average near 100, and a heap of 2 GiB. The files were in the page cache.

| plans | store | three runs | CPU time |
|---|---|---|---|
| 10,000 | 2.5 MB | 3.3, 3.4 and 3.6 s | 3.9 to 4.5 s |
| 5 million, about 1.1 million of them live | 1.1 GB | 29, 30 and 41 s | 29 to 35 s |

The large one also fits a heap of 1,200 MiB. In an earlier run of 22 s, the repair took 10 s and the passes over the store 11 s. The restore of that store took 42 CPU seconds, so it is the longer step.

## Details as built

These rules and values of release 0.4.0 are too detailed for the [manual](../README.md#documentation).

4. [Restore](../docs/maintenance.md#restore) `salvaged.backup`. With `--adopt DATA`, it moves the surviving stores and writes only what they lack. That needs the stores of one node of each shard; on other machines,
   repeat it with a copy of the new cluster directory as `--output`, or start the nodes empty. Replace the old cluster directory on every machine that is not `--unreachable`, and only then start the successor. An old node that finds it at a peer's address exits, and never starts again.

| field | meaning |
|---|---|
| `cut` | No plan at or below this position is missing. A session above it gets `history_lost`. |
| `partitions` | A plan is missing without a report only if none of its partitions is `complete`, and it lies above their `known_through`. |
| `in_doubt` | Plans of which a client may have seen any verdict. They are not kept; resend those without `replaced_by`. A plan of only freezes is filed again if it is `committed`. |
| `withdrawals` | Plans that no longer fit, because a plan that made room is lost, or of which a later version is kept. Started flights keep their airspace first, and then constraints. A flight that has not started is cancelled; another plan is replaced by the `remainder` that fits. Tell their owners. |
| `replaced_plans` | Missing plans of which a later version is kept. The last 10,000 get 400 if resent; cancel what they replaced. |
| `possibly_replaced` | By operator, the active plans that a missing plan may have amended or cancelled. Their owners cancel those that they gave up. |
| `damaged_files` | What could not be read, and logs that cannot prove their end, such as most of 0.3.0. Those make no partition `complete`. |

The command refuses inputs with different histories, and names them, so that you can omit one. It needs disk space for a backup, and about 1 KB of heap for each [live plan](../docs/operations.md#memory) of the whole cluster.
