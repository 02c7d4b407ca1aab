# A flipped bit in RocksDB's manifest erases a store, or hangs the start

Reports: v4 leads 2, v4 core 7
Status: fixed

Two independent testers (models) flipped one bit in a record header of `index/MANIFEST-N` on a stopped node.

- In a length: RocksDB took the record for a torn tail, and opened an empty database. `BlockWriter` then truncated `plans.blocks` to that checkpoint, and with one region a salvage kept 0 of 5,068 plans.
- In a type (1 to 5, a type of recycled logs): `RocksDB.open` spun forever.

**Cause.** RocksDB acts on both fields before it compares the checksum, and we believed whatever checkpoint it returned. Three deletions follow from that one answer: RocksDB deletes unlisted tables (which hold the late plans), `IdIndex` later runs, and `BlockWriter` later blocks.

**Fix.** Three checks precede any deletion.

1. `ManifestCheck` verifies every record before each open, also of `stubs/` and by a salvage. A record that passes the end of the file is torn only if no shorter payload has its checksum.
2. After each commit the store writes `committed-position`. A checkpoint below it is corruption. This finds a truncated manifest, or an old copy of `index/`. The file is only a lower bound, so a missing or damaged one is ignored, and so is what 0.4.0 commits after a rollback.
3. The first open is read-only, because a writable one has deleted the tables before it can be asked for its checkpoint.

**Rejected.** The position alone (the tester's suggestion): stores of 0.4.0 have none, and it does not end the hang. The record check alone: a manifest that is cut at a record boundary is valid.

**Remains.** A manifest that was truncated before the first checkpoint of this release, or together with the loss of `committed-position`.

**Tests.** `ManifestDamageTest` flips every bit of every header, cuts the file at every record, and requires that no file changes. Both testers' scripts showed the bugs on 0.4.0.

**Cost.** Two more syncs for each checkpoint, on the store thread, and a second open at the start: 29 to 32 ms instead of 19 to 27 for a store of 3 million plans. A manifest is now rewritten at 1 MiB instead of 1 GiB, which bounds both opens.
