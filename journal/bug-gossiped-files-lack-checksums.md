# A flipped bit in a gossiped file changes the other nodes

Reports: v4 leads 4, v4 core 5
Status: fixed

Two independent testers (models) restarted one node with one flipped bit. In `suspensions.json` it made undamaged nodes refuse an innocent operator, or admit a suspended one. In `moves.json` it fenced a healthy node for good, also after both disks were erased.

**Cause.** `GossipedValue` parsed whatever was valid JSON, and a merge only goes upwards, so no peer could take the value back.

**Fix.** The files have a `checksum` field. Release 0.4.0 skips unknown fields, so it needs no cluster version. A file that fails counts as empty, and the node then asks its peers before it serves. A file without the field passes only if it is byte for byte what 0.4.0 writes, so a flipped bit in the field's name does not switch the check off. The start then adds the field.

`started-shards` is gossiped too, and was a bare bit set. 0.4.0 would read an appended checksum as further shards, so the checked copy is a second file. `start-position`, `cluster-version` and `layout.json` had checks. Messages are covered by TLS.

**Rejected.** A wrapper as in `layout.json`: after a rollback, 0.4.0 would have dropped every suspension.

**Remains.** A bit that flipped while 0.4.0 owned the file cannot be seen.

**Tests.** `GossipedValueTest` flips every bit of the three files. Both testers' scripts showed the bugs on 0.4.0.
