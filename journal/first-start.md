# First start

**Problem.** Three stopped nodes were started without their data volumes. All answered, none had a promise, and so they served as a new cluster and admitted a second plan into a full cell.
All evidence of an earlier run was inside the data directories. [An erased node of the first layout](bug-deleted-generation-starts-again.md) had the same cause.

| option | result |
|---|---|
| Every first start needs `cluster bootstrap` | Safe, but `init` followed by `node` would no longer start a cluster. |
| A deadline of 24 hours alone | Leaves the first day open, which is when mounts are most often wrong. |
| A marker in the cluster directory alone | That directory can be read-only, or be rebuilt with the machine. |
| Every machine must have booted before `init` | Makes the marker in memory sufficient, but machines are often created from the output of `init`. Containers share the host's boot. |
| A deadline of one hour, and markers in three locations | Chosen. |

**Rules.** `init` and `restore` write `first_start_deadline`; a restore does so at its end, as it can take hours. A missing field has expired, which protects the clusters of earlier releases.
Each member compares it with the service time, so one wrong clock neither allows nor prevents a start. It reports the result, and one expired member stops all. `cluster bootstrap` overrides that.

A node writes its markers just before its first restart record, so no frame carries a vote before they are synced. Writing them at the launch would bar a node that was only started with a wrong `--data`.
A poll every 500 ms would leave acknowledged plans without a marker. A marker counts as lost data, which `cluster bootstrap` cannot override.
A node that can write only to memory keeps the deadline only if its machine booted before `init`.

The user's state directory and `/dev/shm` keep the newest 2,048 files. The temporary clusters of the warm-up write none.

**A layout change does not wait for the deadline.** The first design made a change that leaves the original regions no majority wait for up to an hour. That wait prevents one schedule:
all original machines are recreated within the hour, and reach no added node. The same recreation without a layout change starts a second history too, and needs no partition. So the wait would cost an hour and leave the limit's trigger as it is.

**Limit.** Recreate every machine or container within the hour, from the output of `init`. Each node reads the same files, empty directories and clock as in a cluster whose first start is at that moment, and receives the same messages.
It must serve there, so it serves here. A deployment that deletes `first_start_deadline` from `cluster.json` always needs `cluster bootstrap`, and has no such hour.

**An empty log directory.** A `state` without an identity file was set aside as `corrupt-1`, which is lost data. The mount point of a separate log disk thus barred the first start. Only a `state` with a file is now set aside.

**Tests.** `RecoveryCommandsTest` (volumes, the mount point, a missing deadline), `WitnessTest` (the deadline and wrong clocks), `StartMarkersTest` and `test_second_history.py`.

## Details as built

These rules and values of release 0.4.0 are too detailed for the [manual](../README.md#documentation).

| path | proof |
|---|---|
| automatic | All nodes of all shards answer without a promise or lost data. The median clock precedes `first_start_deadline`, one hour after `init` or `restore`. Each machine can keep a marker on a disk, or booted before that command. |
| `cluster bootstrap` | The operator's statement. A node refuses it if it or an answering peer has a promise or lost data, and in every generation but the first. |
| `layout change` | The command stores the incarnations of the first answering majority, and makes the statement only to them, or to all n members if none has a promise. A latest read, after that of the incarnations, must show no handover. |

Members offer their layouts to absent members, and a starting node waits for that while an unknown generation connects.
