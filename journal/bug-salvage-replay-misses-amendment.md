# A salvage's replay missed a stored amendment, and changed verdicts

Status: fixed

An independent tester (a model) found this with `lab/promise-check/salvage.py 30`, in 3 of 7 runs. Plans that the salvage decided from a log got other verdicts than their clients had seen, and `skyway verify` failed on the successor.

**Cause.** An amendment moved a flight from partition P to partition Q. Q's store had the amendment, while P's last checkpoint preceded even the flight. The replay gives a stored plan to the partitions of its own zones and of its targets,
but looked for targets only among the decided plans. The flight was still an open attempt, so P's engine never saw its release: it excluded plans that fitted, and admitted a second replacement.

**Fix.** `RetainedPlans.listZones` also takes a target from the open attempts. A target that is neither stored nor open lies above its partition's known position, where the replay judges nothing.

**Test.** `SalvageShardTest.replaysTargetOfAmendmentThatAnotherShardHasStored` failed before if the target was not stored.
The random test had missed it, because its survivors' checkpoints were seldom far apart. `RandomSalvageTest.replaysLogsBesideLaterStoresOfOtherShards` makes them so: 1 of 12 seeds failed before, and 200 pass.

A second tester read the fix, and ran the seeds 30 and 701 to 703 once each, without a violation.
