# The cost of the peer links and the log

**A plan takes 14% fewer bytes and 13% fewer packets on the peer links, and the cluster makes 11% fewer frames, 21% fewer syncs and 22% fewer polls, for 0.7 ms at p99.** That is an estimated 0.4 of 17 cores.
The counts are within a fifth of the least that the present deadlines allow. The CPU time was not measured under load, because twelve nodes saturated the four cores at hand. Times are in ms.

## Problem

The protocol and log threads took 4.3 cores at 40,000 operations/s, and on separate machines the network took [another 22%](time-table.md) of each machine.

Twelve secure nodes in one JVM at 3,000/s gave a flat profile. Of the protocol threads, 55% followed the frames and 30% the polls. Parking was 15%, sending 14%, receiving 5%, the cipher 5%, waking other threads 7%, and counting votes 4%.
So a frame costs about 45 µs at its two ends, a sync 175 and a wake-up 35. The *cost* below is the sum of these, in cores. It omits the work for each entry, and only smaller counts lower it much.

## Counts

`VerdictTimer` ran over the production `Link`, with the server's poll schedule, the rush's shares of the regions, entries of 160 bytes, syncs of 0.5, and random delays of 0.1 for each wake-up. Each column is one second at 37,400 plans/s, for the whole cluster.
The model agrees with twelve machines, which had 2,500 bytes a plan before and 2,120 after. *Least* takes one frame in each direction for the shorter deadline of each pair, and one sync for a voter's shortest deadline.

| | before | after | least for these deadlines | least if every region finishes with Seattle |
|---|---|---|---|---|
| bytes a plan | 2,508 | 2,163 | | |
| of which eleven copies of its entry | 1,903 | 1,903 | | |
| reports | 396 | 79 | | |
| packet headers, 104 each | 209 | 181 | | |
| packets a second | 75,300 | 65,200 | | |
| frames | 25,400 | 22,500 | 20,700 | 10,100 |
| syncs, each two `pwrite` calls and a `futex` wake-up | 5,320 | 4,210 | 3,520 | 2,190 |
| wake-ups by a sync | 2,430 | 1,930 | | |
| polls, each with up to one `recvmmsg` and one `sendmmsg` | 10,100 | 7,860 | | |
| Dallas's polls; syncs | 1,000; 956 | 666; 655 | | |
| cost | 2.51 | 2.09 | | |
| p50; p99 | 73.7; 87.2 | 74.4; 87.9 | | about 85; 88 |

An entry has 173 bytes on the wire: 13 of header, 24 of id, 76 of reservations, 19 of operator and reference, 8 of zones, and 33 of others. Batched system calls, segmentation and receive offload were already in use.

## Changes

| change | its own effect | cost |
|---|---|---|
| **A link sends a report as its difference from the previous one** (`PrefixDelta`). A packet flag negotiates it, so it needs no cluster version | A report takes about 130 bytes instead of 550. Twelve idle nodes send 1.0 MB/s instead of 4.1. With 0.5% loss at 10,000/s, repair packets shrink too: 40 MB/s instead of 64. Twelve members on links of 200 kB/s commit 2,060 plans a second instead of 1,660 | A first version with a loop over bytes took 3% of the protocol thread, so it now handles a word without a branch; that was not profiled again |
| **A vote gets the slack that its entries have not used,** up to 12 instead of 6. A frame sent early for a vote carried entries, whose vote caused another early frame | At 20,000/s, 6% fewer frames and 11% fewer syncs | 0.5 in the mean, and none at p99. A third region learns of a commit about 1 later |
| **The finest poll is 1 for a leader and 1.5 for a voter,** instead of 0.6 and 1 | 22% fewer polls, 6% fewer syncs and 3% fewer frames | 0.6 at p99, and 0.2 with pauses and jitter |
| The peers' votes, tails and fences are in flat arrays, and a poll visits only the pushed streams | Counting votes, fences and cursors were 7% of the thread's profile, and then about 3%, at another rate | |

## Overload

On twelve machines at 75,000/s, a plan took 3,200 to 3,700 bytes instead of 2,120, which fed the collapse. By the nodes' counters, repair packets were 1.7 to 3.3 MB/s of a node's input, retransmissions under 1, and duplicate entries about 2.
In one run, eleven nodes retransmitted nothing for 15 s, while they sent up to 4,900 repair packets a second. One loss started a repair packet for every frame of all links of both its nodes, for 30 s, so one lossy receiver started them everywhere.

| change | its own effect |
|---|---|
| A loss within 8 of a packet that is 8 late starts no repair packets. It is taken for the overflow of a buffer that the socket does not report, such as a tunnel's | 0 repair packets instead of 16,900, for twenty stalls of a link's receiver. That the machines' losses come with a delay is inferred |
| A link that has lost nothing itself sends one repair packet in 20, instead of one for each frame | 400 to 500 instead of 2,385 in 10 s. Such a link's first loss now waits up to 20, instead of not at all |
| A relay request counts only if it was repeated after the leader was last late at the relay. Every peer of a stalled leader had asked for a relay, and then got the backlog twice | With stalls of 60 on all members, 24.7 MB/s instead of 27.1, where no relays give 24.2. With one large stream that stalls, the others send 1.4 times their usual bytes instead of 2.0 |

None of the three was measured on separate machines before it landed.

## Rejected

**Smaller entries.** The busiest machine's tunnel took about 14 µs for each further packet, so a byte costs about 20 ns at its two ends there, and an estimated 4 with segmentation offload. These are 25,000 entries of the rush, in a hot loop on a busy host.

| coding | bytes saved, of 173 | ns at each of eleven receivers | ns for each saved byte |
|---|---|---|---|
| deriving the id's two hashes | 21 | 207 | 10 |
| a static Huffman code for the content | 26 | 616, with a comparison | 23 |
| Deflate at level 1, for 30 entries | 52 | 811, and 3,077 for the sender's one compression | 16 |
| varints for the entry's header; zones as differences | about 13 | not measured | about 0 |

So the first three gain at most 0.01 core on a tunnelled machine, and lose on any other. The last would need a new frame and log format for about 7% of the bytes, and was not built.
Encoding an entry once for all peers was not built either: only its leader copies it, for an estimated 0.02 core in all.

**Other schedules,** at 20,000/s. The first row is the earlier one, and the others change only what they name.

| schedule | cost | mean | p99 |
|---|---|---|---|
| before | 2.34 | 75.7 | 87.3 |
| voters poll only at each flush, and leaders every 1 | 1.91 | 76.0 | 88.5 |
| all poll only at each flush | 1.70 | 77.9 | 92.8 |
| at most one frame in 3 | 2.02 | 76.3 | 89.0 |
| links with slack wait up to 24, not 12 | 2.32 | 75.7 | 87.5 |
| 90% of a link's margin is slack, not 67% | 2.20 | 76.0 | 87.4 |
| votes get half of the slack; none | 2.35; 3.10 | 75.8; 75.8 | 87.5; 87.6 |

The second row is the next step if CPU time matters more than 1 ms. Three fifths of the [tolerance](few-wakeups.md#what-remains), for all regions, lowered the mean by 0.7 and left the p99 as it was, also with pauses, for 8% more cost.
That was not tried for the five slowest regions alone. I had expected votes that no deadline needs, but removing the deadlines of all peers beyond the first substitute changes the least count by 0.1%.

**Fewer duplicates after a stall.** "Push a fenced stream only through the fence" saved few further bytes once relays were limited, caused fetches, and raised the mean latency in two of three runs. Reporting a change of relays only to the relay saved 16% of the frames during stalls,
but one member on narrow links then had a p99 of 267 instead of 249 in five runs, and `NarrowLinkTest` failed; see "Report a change of relays to all peers again".

## What stands in the way

- **The deadlines.** Half of the frames and syncs go only if every region's verdict takes as long as Seattle's.
- **A sync is four sleeps of the log thread:** for the request, the data, the inode and the flush. The inode is a quarter of that thread's time, because ext4 without a journal writes each new modification time, and I found no unprivileged way to prevent that.
  An asynchronous write would move those sleeps to kernel threads. A write on the protocol thread would let a stalled disk delay watermarks. So the path through a voter is as long as before.
- **`--link-delays` sends a delayed frame at its sender's next poll,** so it adds about half a poll to each hop, which a real link does not.
- **A lead:** three members on links of 60 kB/s with unlimited queues lag by over 5 s from 2 of 40 starting times, and by over 3 s from 6 of 12 before these changes. Probably the congestion is detected late.

## Two tests that depended on their seed

Other frame times redraw the simulator's random numbers. On the earlier code, `findsSuspensionThatFollowsRepair` failed with about 60 of 150 seeds, because its checker drew a majority; it now names one.
`successorTakesOverOnlyWithServiceTimeOfMajority` took 17.0 to 20.0 s of its 20 s with 48 seeds, and then 17.6 to 21.0, with a mean of 18.3 to 18.4 in both cases. Its fixed part of 11.2 s and its random part now have 12 s each.
