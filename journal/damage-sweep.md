# The damage sweep

## Problem

Independent testers (models) found endless restarts, a hung start and the exit of another node, each from one damaged file. Those were fixed one by one. Nothing showed that the other files were safe, and no test damaged a running node or made one sector unreadable.

## Options

| question | option | assessment |
|---|---|---|
| a bad sector | btrfs on a loop device, as the testers did | It needs root and an unmount, so no running node |
| | **`LD_PRELOAD`** | Chosen. Reads of the sector fail with EIO, and its page in a mapping raises SIGBUS. A write does not cure it, and it misses `fread` |
| clusters | one for each case | A start and its plans take longer than the case |
| | one that is copied for each job | The copies would share their restart records, which are named by the cluster's id |
| | every job runs a restore, an archive, a layout change and a move | Tried. Seven such clusters did not start on five cores |
| | **a third of the jobs do, and each job damages its nodes in turn** | Chosen. Each node's copy is then the next case's source |

A case passes if the node exits at most once, repeats every verdict, excludes a rival, and has its peers' digest and suspensions and the exact number of plans. It must notice damage to a scrubbed file, and write a damaged small file again. A case without a file fails, unless that file is optional. The peers must admit a plan meanwhile, and neither exit nor set data aside. A running node is then restarted, and must not find what a scrub should have. The sweep fails on a file of an unknown kind.

## Result

Seed 1 has 399 cases. They ran in two parts on a busy machine, with the [new scrubs](bug-scrub-omits-indexes-and-log.md), and the 17 of `started-shards` with `--shards 2`. One failed, through [two faults in one file](bug-identity-loses-its-checksum.md), which only a shared cluster can accumulate. 385 passed.

13 found no file: a spare segment exists only after 16 MiB of log, `first-log` only during a recovery, and `log-lost` only after a lost log. A flip in the log's last frame passes for a torn write, as the format intends.

Not covered: a log of several full segments, the files of format 1, the markers of a salvage, a divergence or an outdated store, and damage under load.
