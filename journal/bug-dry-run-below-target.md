# A dry run reported `target_inactive` for an active target

Reports: none
Status: fixed

An independent tester (a model) of the API found this. On a node that lagged in the amendment's shard, the dry run of an amendment was excluded by `target_inactive`, and named that target as `current`.

**Cause.** The targets are looked up at any position, but the dry run was bound only by the session. It ran at the lagging partition's position, below the target, which the engine took for inactive.
The search for alternatives takes its position from that dry run. A submission was already placed above its targets, and a delayed filing has none.

**Fix.** The dry run, and the chain that follows it, read at or above the highest position of the targets.

**Test.** `LaggingDryRunTest`, which failed before for dry runs and alternatives. In `history/dry_run_calls_active_target_inactive.py`, 10 of 10 answers were wrong before the fix, and none after it.

**Cost.** A dry run waits until its partitions reach its targets, and is 503 if one cannot, also with `consistency=local`. One that already ran above its targets is unchanged.
