# A forced recovery of one shard splits the plans that cross shards

Reports: core 1, later recovery 1, later recovery 2, later recovery 3, later forced 4
Status: fixed

An independent tester (a model) of the core found it. Plans and configuration changes that the forced shard lost stay decided in the other shards. Such a flight is still cleared although its cells
in the forced shard are given away, a resend can get 504 for ever, and the shards' configuration versions differ. A forced recovery reconciles only the partitions of its own shard.

These designs were only reasoned:

| design | obstacle |
|---|---|
| Before its streams close, the forced shard reads the missing plans from the other shards, and appends their parts at their old positions | It needs every other shard, and a pause of the streams that survives a crash. Positions below a surviving horizon cannot be appended. A kept verdict can rest on a lost cancellation, and then overloads a cell. |
| All shards rewind to the forced shard's last position | It loses acknowledged plans of intact shards, and needs a restart of all nodes. |
| The forced shard waits if another shard has a plan that it lacks | Safe, but then only a restore continues. An offline command that builds a backup from a common prefix of the stores would complete it. |

**Fix.** The forced member asks each other shard for its highest position, and stores the maximum as the *loss bound*, above which all new entries lie. Every replica of every
partition then reads the other shards' decided plans up to that bound (`ShardReconciler`). It holds its watermarks below the next such plan, and takes the plan with its position and verdict.
Nothing is appended to the log, so a crash only repeats the reading. The other shards forget the forced shard's votes on undecided attempts.

A kept admission is checked against the partition's own state first. Its target may be lost, because that holds no airspace; restores and feeds accept such a plan.

**Test.** `ForcedShardScheduleTest`, whose eight scripted cases failed before. The tester's script then showed none of its three symptoms in three runs. Under random load, 251 further seeds passed,
of which 2 ended as described below, and so did 500 with mostly shorter losses. A first version counted a lost target as a contradiction.

**Cost.** A forced recovery waits until every other shard runs or is forced too. After one, frames and log checkpoints have 32 more bytes, and the log has a new operation. The copy was not timed.

**What remains.** If a lost cancellation made room for a crossing plan, the old flight and that plan are both active. Serving would overbook the cell, and the shard cannot know which flight was cancelled, so it
waits and names the plan. `lab/known-bugs/run.py rests_on_lost_plan` shows it. Two cases are only reasoned: a surviving entry can get another vote than before the loss while the other shard has acted on the
first, and a replica that is down during the recovery may be the only one that decided a plan, which the digests then report.

**Retest.** An independent tester (a model) of recovery found four faults in that fix.

| fault | fix | test |
|---|---|---|
| A resent lost target counted as replaced by the earlier crossing plan in every copied store, so its cell was booked twice. | The engine and the stores ignore a replacement below its target. | `resentTargetStaysActiveInCopiedStore`, `PlanStoreContract.ignoresReplacementThatPrecedesItsTarget` |
| While a survivor waited for another shard, its empty peers applied its log, and then reported uneven stores for ever. | A disk that has never voted reports only what was uneven at its start. | `lab/known-bugs/run.py forcing_all_shards` |
| The amendment of a lost flight under a freeze counted as a contradiction. | The check omits the freeze rule. | `takesAmendmentOfLostFlightUnderFreeze` |
| A shard waits for ever if its survivor predates the end of an archive. | None; the message now says to restore a backup. The plans are gone, and a shard that skipped them would contradict the archive's digest in every backup (reasoned). | `lab/known-bugs/run.py after_archive` |

That tester also saw that a layout change which a forced recovery interrupts must be aborted. That was not followed up.

**Lost cores.** An independent tester (a model) of forced recoveries showed that the explanation of a kept exclusion got 503 for ever if its core was lost, because `Explainer` took a missing member for an undecided one.
It now explains the exclusion without figures (`ExplainerTest.explainsExclusionWithLostCoreMember`, which failed before). `skyway verify` reported `wrong_verdict` for a plan whose core or target was lost, and judged later plans by its own verdict.
It now reports `lost_plan` with the missing id, and continues from the listed verdict (`HistoryVerifierTest.reportsLostCoreMemberAsLostPlan` and `judgesLaterPlansByAmendmentOfLostTarget`).

It still exits with 1. The lost plan's content and position are gone, so nothing tells it from a plan that a defect lost, or from an id that a wrong exclusion invented. `lab/known-bugs/run.py lost_core` shows it.

**Fix in 0.4.0.** The forced recovery and its tests are deleted, and an offline [salvage](salvage.md) replaces it. One copy of a crossing plan suffices, an overload is repaired by a withdrawal, and the archive file fills the gap of an old survivor. `verify` checks the active set where verdicts may rest on lost plans.

**Test.** `SalvageShardTest`, `SalvageLayoutTest.requiresArchiveThatSurvivorPredates` and `lab/system-tests/test_salvage.py`.
