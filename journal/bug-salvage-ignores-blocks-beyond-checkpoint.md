# A salvage ignored the blocks beyond a rolled-back checkpoint

Reports: v4 leads 2
Status: fixed

An independent tester (a model) flipped a bit in RocksDB's manifest, and salvaged without starting the node. The intact blocks were ignored, and no file was named.

**Cause.** `StoreReader` read only the blocks that the checkpoint counts.

**Fix.** The index's check now names the file. A store of 0.4.0 has no record of its last commit, so every intact block is read whatever the checkpoint says: each holds decided plans. They add no coverage.
A failed `restore --adopt` can leave a salvage's own plans there, which are skipped.

**Tests.** `SalvageInputTest.keepsBlocksBeyondRolledBackCheckpoint`, and the tester's script with `--salvage-first`, which showed the bug on 0.4.0.

**Cost.** None.
