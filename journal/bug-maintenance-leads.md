# Four leads on the maintenance commands

Status: fixed

Independent testers (models) found these by reading.

| lead | result | fix | test |
|---|---|---|---|
| A failed `--adopt` leaves the placeholder of a lost change in the old stores | A second salvage refused the backup with the real change as another history | `StoreSource` skips it beyond the checkpoint, like the salvage's other plans | `SalvageBackupTest.ignoresPlaceholderThatFailedAdoptionHasLeftInTheStores` |
| `reshard` drops provisional suspensions | The suspended operator's flight was admitted. `reconfigure airspace` has the same code | A successor of a stopped cluster gets the merged suspensions of its nodes | `test_reshard_keeps_a_provisional_suspension` |
| An archive writes its stubs before it frees space | Computed, and not run on a full disk: stubs take 70 bytes for each plan, and the reserve is 1 GiB and 48 bytes for each. The order is needed, because a removed plan's stub cannot be written later | A file has at most 5 million plans, and the command waits until the nodes have freed it. Parts of one file would read it once for each part | `RepeatedArchiveTest.nodesFreeTheSpaceOfEachFileBeforeTheNextStarts` |
| After a rollback, `salvage` reports healthy recycled logs as unknown content | Not seen in three salvages of a recycled log after a rollback to the real 0.4.0. It needs an old frame of several blocks at the log's end, as for any log of 0.4.0, and then only withholds `complete` | None is possible: without [the recorded bytes](salvage-sources.md#the-end-of-a-log), the middle of an old frame has no checksum that tells it from garbage | |
