# A rollback with outdated cluster directories loses a later survivor's plans

Reports: rollback 1
Status: fixed

An independent tester (a model), area layout, found it in [the rollback](bug-survivor-deletes-old-generation.md). A node missed two layout changes, the second of which replaced it. The other original nodes were erased,
and all three got the cluster directory of the first change. The added node was paused. The forced survivor returned to its own generation, and a rival of a later plan was admitted. Before the rollback existed, the cluster waited.

**Cause.** No running node knows the second change, or the node that it added.

**Attempt.** A peer that knows later layouts now prevents a rollback, which covers every case with one current directory. Without one, the nodes' inputs equal those of the case that the rollback is for.

**Why the rollback stays.** Without it, the only surviving history cannot be used at all. This loss needs a forced recovery, outdated directories on every running node, and an unreachable survivor.

**Fix in 0.4.0.** The forced recovery and its tests are deleted, and an offline [salvage](salvage.md) replaces it. No node returns to an earlier layout. The salvage learns the layouts from every disk, and merges all generations. If no input knows a later layout, its plans lie above the reported cut, and every zone is damaged.

**Test.** `SalvageLayoutTest.mergesSurvivorsOfDifferentGenerations`.
