# After the upgrade from 0.1.0: foreign files, and a pending plan with a long search

Reports: known 10
Status: fixed

The authors of [the stored identity](stored-identity.md) and [the solver's bound](corridor-solver.md) had noted both.

**An upgraded directory accepted any file of format 1, for ever.** Such a file names no owner, so another cluster's store or log passed as the node's own. The directory now
records the log salts and the database id that it has when it becomes format 3, and accepts only those.
`FormatFixtureTest.upgradedDirectoryRefusesFormat1FilesThatItDidNotHave` failed before the fix. A peer's store of format 1 is now refused too, until that peer has written a checkpoint. Files that
were exchanged before the upgrade still cannot be told apart.

An independent tester (a model) of the operator's tools then emptied `identity.properties` (later ops 2). The node wrote it again without those records, and refused its own log at every start.
They now have a copy in `format-1-fingerprints`. `DataDirectoryTest.upgradesFormat1IdentityWithLocalizedDigits` failed before that.

**Replicas disagreed on one kind of version 1 plan.** It needs `max_linked_corridors` above 24, and a formula that 0.1.0 solved but that exceeds the later search limit, such as
"exactly 10 of 20" on 14 sets of 40 corridors. Of three nodes, one had stored its admission and two were killed before their checkpoints. After the upgrade those two quarantined it.

No rule in the engine can mend that: 0.1.0 stored the exact verdict for such a plan, and 0.2.0 a quarantine for the same bytes. So in such a cluster, a partition with a version 1 plan in its log
now decides nothing until it has copied what every peer has stored (`StoredVerdictPoll`). `rules/stored_verdict_changes_in_upgrade.py` failed before that and passes now.
If a node is missing, the first start after the upgrade waits 30 s for it.

**A verdict that no running node has stored can still become a quarantine.** That needs a kill of 0.1.0 within seconds of the verdict, or the absence of each node that stored it.
The disks are then the same as those of a cluster whose search never finished. 0.1.0 had no limit on a search, so only a search without a limit would repeat every verdict. That would leave the
unfinished plan pending for ever, and with it the listings and backups. A higher limit would only move the border, and would change 0.2.0's quarantines at replay. A stop with SIGTERM stores every reported verdict.

We then tried a build with practically no limit. It kept the verdict in `long_search_changes_verdict_in_upgrade.py`. But with "exactly 10 of 20" on 30 sets of 60 corridors, which 0.1.0 had left undecided, the upgraded node
reported a stalled partition and did not serve before the script gave up. With the limit, it served after 5 s. We kept the limit: the attempt exchanged one changed verdict for an outage that every restart repeats.

## In 0.4.0

The node now stops before it reports or stores such a quarantine, and names the plan (`Format1QuarantineGuard`). The administrator lets 0.1.0 store the verdict, or accepts the
quarantine by its id. It also stops for an unstored plan that 0.1.0 had quarantined by size, which is needless but safe.
