# The write-ahead log's sync

## Problem

One sync lies on the path of every acknowledgement, and a node does 500 to 1,000 a second at 12 MB/s. With 12 nodes on one
disk that is 6,000 syncs a second or more, and their CPU time counts against one core per node.

## Options

A C program ran as 12 processes on one virtio disk (ext4, write-back cache, no FUA). Each wrote 24 KiB every 2 ms, 1,000 times.
The figures are means over the processes, in microseconds, from two passes; other work on the machine made the first one noisy.

| method | p50 | p99 | CPU per sync |
|---|---|---|---|
| append, `fdatasync` | 4,075 / 1,381 | 16,890 / 5,163 | 535 / 258 |
| `fallocate`, `fdatasync` | 814 / 543 | 6,371 / 3,470 | 256 / 169 |
| prewritten, `fdatasync` | 1,486 / 406 | 6,230 / 2,979 | 308 / 153 |
| prewritten, `O_DIRECT`, `fdatasync` | 1,158 / 648 | 5,809 / 3,442 | 206 / 163 |
| prewritten, `O_DIRECT` and `O_DSYNC` | 642 / 479 | 3,980 / 2,790 | 164 / 132 |

Not growing the file is the large gain: 40% of the CPU time and of the p99 in the quieter pass. The last row had the lowest p99
and CPU time in both passes, is one system call, and keeps the log out of the page cache, so we took it. Its lead over the third
row is small. If a file system without `O_DIRECT` ever matters, dropping that flag costs little.

## Consequences

- Frames are padded to 4 KiB, 2 KiB a sync on average. Rewriting the last block instead would let a torn write destroy
  acknowledged records.
- Filling a new segment writes every byte twice, so truncated segments are reused. A reused file holds valid old frames, and a
  record can hold any bytes. Rising sequence numbers would reject the first but not the second, so each use of a file has a random
  salt.
- With one frame in flight, an intact frame after an invalid one proves corruption. Several writes in flight would lose that test.
- At 64 MiB of buffered records an append waits. The protocol tolerates a paused node, whereas failing would turn a disk stall
  into an outage. Replication stops accepting entries at about that backlog anyway.

Not measured here: real power loss, and NVMe disks with FUA.
