# One damaged store kept a restored cluster from starting

Reports: v7 core 2
Status: fixed

An independent tester (a model) flipped one bit in one of three stores that `restore` had written. No node ever served. They advised a salvage, and `cluster bootstrap` refused because the cluster had "run before".

**Cause.** Any `corrupt-N` directory counted as proof that the group had run, and one such report vetoes a first start. That rule predates the repair which moves only the stores aside.

**Fix.** Only a log that was set aside counts. A log that stays shows by itself whether the node has voted, and the marker `log-used` shows its loss. The node is then like one with an empty disk, which a first start already allows, and copies the plans from a peer.

**Test.** `test_restored_cluster_starts_although_one_store_is_damaged`.

**Cost.** A damaged store no longer shows that the group has run, if its log, `log-used` and every start marker are gone too.
