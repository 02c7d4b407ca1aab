# After the upgrade from 0.1.0: foreign files, and a pending plan with a long search

Reports: known 10
Status: partly fixed

The authors of [the stored identity](stored-identity.md) and [the solver's bound](corridor-solver.md) had noted both.

**An upgraded directory accepted any file of format 1, for ever.** Such a file names no owner, so another cluster's store or log passed as the node's own. The directory now
records the log salts and the database id that it has when it becomes format 3, and accepts only those.
`FormatFixtureTest.upgradedDirectoryRefusesFormat1FilesThatItDidNotHave` failed before the fix. A peer's store of format 1 is now refused too, until that peer has written a checkpoint. Files that
were exchanged before the upgrade still cannot be told apart.

**Replicas can disagree on one kind of version 1 plan. That stays open.** It needs `max_linked_corridors` above 24, a formula that takes 0.1.0 more than
about two seconds, and a stop for the upgrade when some nodes have stored its verdict and others have not. The others then quarantine it at the search limit. It was reproduced on one node: 0.1.0
admitted "exactly 10 of 20" on 14 sets of 40 corridors, and was killed before its checkpoint. After the upgrade the plan was quarantined (2 of 2 runs; with a checkpoint it stayed admitted).

No rule in the engine can mend that. 0.1.0 stored the exact verdict for such a plan, and 0.2.0 stored a quarantine for the same bytes, so any choice contradicts one of them at replay.
A search without a limit would also leave a plan that 0.1.0 never finished pending for ever. A fix needs a protocol in which all nodes, not only a majority, report a stored verdict before any
quarantines the plan. It was not attempted. Letting every node decide the pending plans and write a checkpoint before the stop avoids the case.
