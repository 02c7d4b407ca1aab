# What each input of a salvage proves

## Problem

`PlanSource` said that a backup covers every zone from the origin through its last position. The absence of a plan in a covered range voids its log entries, and its presence elsewhere is a fork.
That claim is false for three kinds of file, and five reported bugs came from it: a salvage's own result (which lacks plans above its cut, and has plans that the cluster never had), a predecessor's backup
(whose end a restore gave up), and a backup whose archive the cluster never committed (which has only stubs of plans that the cluster needs whole; found by reading).

Each source now states its intervals for each zone, and `BackupInputs` decides which part of a file is this cluster's history.

## Which history

| option | result |
|---|---|
| The cluster's id in each backup | `/v1/cluster` has none, and no released file has one. It would also not tell where a predecessor's file ends. |
| Refuse a predecessor's backup | Its prefix is often the only copy of a lost shard's old plans. |
| **Compare the lost ranges** | Every restore adds one. A range that only one side has is a fork at its start. It works for all files since format 3; for earlier ones the file's end is compared with the range. |

A range is identified by its start and its kept end, because a first start extends its other end. A shorter range of the same backup is that of an earlier restore.
Two salvages of one cluster can have equal ranges, so the restored one is recognised by the origin's digest. `OriginSource` states that the cluster's own range is empty, which lets its logs continue the restored backup,
and turns any plan in there into a fork. We did not add a check for duplicate ids: only live plans are in memory, and a history of 0.3.0 with a duplicate could then not be salvaged at all.

We first thought that a *later* restore of the same file, such as a drill, could not be told apart, because its range is only longer. The sweep hit that case within 12 seeds. An inherited range no longer grows,
and the cluster's own ends at its start position, so a longer one is foreign. **Limit:** if no disk has that position, only a surviving store contradicts a drill's backup.

## A repeated salvage

| option | result |
|---|---|
| `--adopt` keeps the old stores | The two stores share their block files, in which the successor appends and punches holes. |
| The first result covers only through its cut | Sound, and used for files of 0.4.0. But the healthy shards' logs no longer continue it, so they turn incomplete, and the deferred attempts of the moved stores are gone. |
| Read the report beside the file | It is optional, and has no log entries. |
| **`SalvageState` in the header** | The end of the cluster's plans, each partition's known position in each layout, and the attempts in doubt. 0.4.0 ignores the bytes. |

The stored positions are those that hold even if the logs were old copies. A first idea stored `complete` too; a later disk that disproves the quorum would then be refused as a fork.
In a file of 0.4.0 the salvage's own plans are recognised by their consecutive positions and their evidence. A mistake there drops a plan above the cut, which the report covers.

## The end of a log

| option | result |
|---|---|
| Doubt all but filler and intact old frames | A recycled file usually continues in the middle of an old frame, whose start is overwritten. With frames of k blocks, (k - 1) / k of all healthy logs would prove nothing. |
| Fill a recycled file again | It doubles the log's writes. |
| One filler block at a clean stop | It does not help after a power failure, which is when disks are lost. |
| **The padding repeats the first 8 bytes of the next block** | No further I/O, and 0.4.0 ignores the padding. The writer keeps 32 KiB for each segment file. |

One frame in 512 has no such padding; if it is the last, and old content follows mid-frame, that log does not count toward `complete`. Logs of 0.4.0 are judged by the first row.

## Adoption

| option | result |
|---|---|
| Repair a defective store in place | Each kind of defect needs its own repair, which is how the bugs arose. |
| Rebuild only the defective partitions | The archived plans' digest is divided among the partitions, and the share of a rebuilt one is unknown to a second machine. |
| **Verify every file; skip a defective node; build everything if a shard has no other** | The fallback is the plain restore, and leaves the sources in place. |

**Cost.** A salvage reads each backup once more. `--adopt` reads every block, table and run of each node once, where it read 60 s of plans.

## The sweeps

`MaintenanceChainTest` runs chains of backups, archives, layout changes, restores, salvages, adoptions and repeated salvages over real stores with damaged files. Its cluster is a model: the serial rule decides, there are no logs,
and resends follow the nodes' rules. Real engines load the restored stores for the rivals. `RandomSalvageTest` has real logs and faults, but only one cluster's life.

| finding | cause |
|---|---|
| A sibling's backup counted as the cluster's (chain 3) | See above. A successor also inherited the range of another restore of its backup from `--cluster`. |
| A repeated salvage refused a later disk (chain 1729) | A placeholder below the origin was taken for an inherited one. `SalvageState` now lists them. |
| A repeated salvage reported other times (logs 1000) | The clock offset came from the last stored plan, and ignored the replayed ones. |
| A cursor among a salvage's plans was accepted after a restore of the original cluster's later backup (chains 1460 and 1877) | Its position lay below that backup's end. A suffix that names no salvage of the history now gets `history_lost`. The check had also used the plan's position as its session token, which no node issues there. |

The chains 1000 to 1999 ran once, before the last three fixes: 995 passed, and the other five (those named above, 1247 and 1253) pass now. Of the disasters with logs, the first 50 from seed 1000 ran, with that one failure.

With the backups' cluster ids and the recomputed kept plans, 469 new chains passed and none failed: 5000 to 5249, and the first ones from 6000, 6250 and 6500. A seed takes about 2.5 s of CPU time, and the machine had none left for the rest of 1,000. Later, 1,000 further chains, 20000 to 20999, all passed at e76d72ad.
