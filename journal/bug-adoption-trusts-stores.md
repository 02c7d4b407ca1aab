# `restore --adopt` moved stores that a restore would not have written

Reports: v4 maintenance 2, 5 and 10
Status: fixed

An independent tester (a model) found three such stores:

| store | result |
|---|---|
| of the generation before `--add-corridors` | Closures of the new corridors were admitted over active flights. |
| an incomplete copy from a peer | Resent archived plans got 410 instead of their verdicts. |
| with a damaged block, over 60 s old | The successor never served. |

**Cause.** Only the last 60 s and the digest were checked. The digest covers neither stubs nor crossing plans, and comes from the checkpoint.

**Fix.** `AdoptionSources` compares the corridors and the archive, and reads every block, table and id run before anything is linked. A defective node is left out; if its shard has no other, all stores are built from the backup.
A damaged table of stubs also no longer ends a salvage. See [the design](salvage-sources.md).

**Tests.** `RepeatedSalvageTest.rebuildsStoreWithDamagedFile`. Both sweeps load the adopted stores into engines, and compare new rivals' verdicts with the serial rule. The tester's three scripts showed the bugs on 0.4.0, and pass.

**Cost.** One sequential read of each adopted store.
