# Health, stalls, full disks and key rotation

## Problem

In outside checks of release 0.1.0, a node reported health 200 without a majority, with a disk stalled for 2 minutes, and after its own
fatal error when standard error was a full pipe. Three replicas filled their disks and exited within 4 s of each other. With all nodes down,
no critical alert fired. One flag meant both "answers local reads" and "healthy", and the threads that could stall were those that published it.

None of the timeouts below was tuned by measurement.

## Stalls

A separate thread polls progress counters: syncs of the log, and steps of each core thread.

| option | result |
|---|---|
| A probe file that is synced every second | Not built. It adds file system journal commits beside the log's writes, and tests another file than the one that matters. |
| Elapsed time since the last progress | Rejected. After `SIGSTOP` or a paused machine, every node would exit. |
| Polls without progress | Chosen. A pause counts as one poll. |

A store that stalls while the log works is noticed only when its full batch blocks the partition's thread.

Log lines go through a writer thread. Logback's `AsyncAppender` was the obvious choice, but needs a flush at every exit, which blocks on the same
pipe. `LogOutput` waits up to 100 ms for each line, and not at all once a write has timed out. A blocked pipe alone does not stop the node: a
log collector that fails everywhere would otherwise end the service. Every exit has a deadline, after which the process halts.

## Full disks

| who refuses plans | result |
|---|---|
| Each node for its own disk | Its disk keeps filling with the other regions' plans. |
| All, when any disk is full, as for memory | One stray large file stops the country. |
| All, when the running nodes with space are no majority | Chosen. A minority may fill up and exit, which the protocol tolerates. |

## Reports

A partitioned node's view of itself is the least reliable one. So `cluster status` and the alert rules use only the serving peers' view of a
region. `SkywayShardDown` starts from Prometheus's own `up` series, because a dead target's series vanish and `sum` of nothing is not 0.

## Token keys

Keeping the old public key is not enough: a token of the new key fails on nodes that lack the new file. So the key set always holds the next key
too, and a rotation switches to a key that every node already trusts. Revocation is a separate step.

## Details as built

These rules and values of release 0.4.0 are too detailed for the [manual](../README.md#documentation).

| Failure | What happens | What to do |
|---|---|---|
| A write fails, the log stalls for 30 s, or a thread or checkpoint for 120 s | The node exits. A stall fails the health check after 3 s, or a checkpoint after 15 s. | Repair the disk, or report the log. |

A store [grows](../docs/operations.md#disk-space) until you [archive](../docs/maintenance.md#archive) old plans. Each node keeps a reserve of 1 GiB plus the size of its stores' indexes.
When no majority of a shard has its reserve, new reservations get 429. Reads, repeated plans, cancellations, constraints and emergency flights
continue. At 256 MiB less, every new plan gets 429, except an archive change and the switch or abort of a layout change. Enlarging the file system ends the refusals without a restart.
