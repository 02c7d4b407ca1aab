# A revoked key files plans under slow disks

Reports: v4 leads 8, K19
Status: fixed

An independent tester (a model) delayed one shard's log writes by 3 s. Plans that were sent up to 11 s after a revocation's position were saved, in both shards. The manual had gained an exception for it.

**Cause.** `AccessCheck` held plans for only 2 s behind an undecided change of keys or issuers, so that such a change could not stop the healthy shards in [another's outage](bug-suspension-not-checked-at-stamp.md).

| option | assessment |
|---|---|
| hold all plans for 22 s behind any change of keys | A routine rotation would stop every shard for 22 s if one failed during it |
| send the token's key id with each plan, and hold only those | Exact, but it adds bytes to every plan between shards, and the replica would have to parse JWK sets. `--revoke-earlier` revokes every token anyway |
| **hold for 22 s unless the change provably only adds** | Chosen. It needs no new message, so it works before a finalization |

A key set only adds if it has the text of every key of the last replicated one. Without a replicated predecessor the nodes' files are unknown to the replica, so the first change counts as a revocation.

**Test.** `ProposalRetryTest.waitsForUndecidedRevocationOfKeysAsLongAsSlowDisksCanTake`. The tester's script shows the bug on 0.4.0, and passes now. The earlier test of the 2 s hold used a first key set; it now commits one, and then adds a key.

A second run of the script, beside other clusters, reported the bug. In it the command had timed out in a read, with exit code 1, before it filed the revocation, so the script measured from the preceding addition of a key.

**Cost.** While such a change is undecided, all new plans wait, and get 503 after 5 s. That lasts one round trip normally, a few syncs under slow disks, and 22 s if a shard fails between the change's stamp and its commit.
