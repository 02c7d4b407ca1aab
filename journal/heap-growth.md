# First touches of a growing heap

## Problem

On separate machines, young pauses took 5 to 20 ms at 40,000 operations/s, but 80 to 270 on every node in the first 25 s of a second load ([run 8](time-table.md)). Each such pause caused a takeover.
The collector's threads then spent 140 to 280 ms in the kernel and 10 to 70 in user mode, so the time was page faults. A load in new airspace copies 70 to 96 MB in a collection, and a first touch costs these guests 2 to 7 ms a megabyte.
After each expansion the API threads paid the same for new young regions: their system time tripled for 2 to 4 s.

The node touched 2.6 GB at its start, which is a minute of the rush. From then on the heap grew every 8 to 15 s, with a marking cycle and its three pauses each time, and the young generation stayed at 400 to 800 MB.

I first suspected a linked queue whose promoted head kept its successors alive, because the long pauses ended near a marking cycle. They ended before it on two nodes, and a histogram showed only arrays.

## Options

| option | assessment |
|---|---|
| `-Xms` at the maximum with `AlwaysPreTouch` | Not tried: 11 GB would take 20 to 80 s of CPU time at each start, and nodes could not share a machine. |
| Touch each expansion from a thread | Not tried: G1 takes young regions from the end of the heap, so the node reaches the new pages first. |
| Commit the whole heap in the launcher | Works, but `skyway dev` and many shards on one machine would each get a young generation of 1 GiB. |
| **Commit it after the start, and touch 512 MiB ahead of the old generation** | Built. `MADV_POPULATE_WRITE` leaves the content alone, and a native call delays no safepoint. |
| Promote at the first collection | One of three nodes, in one run: half as many bytes copied, but pauses of 6 to 10 ms against 5 to 11. Rejected. |

In a committed heap G1 would mark only at 80% of the maximum, so `HeapGrowth` requests a concurrent cycle whenever the old generation has grown by a quarter plus 512 MiB.

## Result

**Question for separate machines:** does this remove the long pauses, and what else grows over several minutes? One machine cannot tell, because its host has long since backed the memory.

Twelve new machines of 4 cores took the rush at 40,000/s for 360 s, as deployed. Every second node had the change, and the others ran 4983c1d4. `verify` passed all 13.8 million plans. The p50 was 101 ms and the p99 198.

| six nodes each | pauses | their sum, s | pauses over 30 ms | stolen cores |
|---|---|---|---|---|
| before | 93, 109, 154, 96, 117, 110 | 1.2, 1.0, 1.9, 3.0, 1.5, 1.4 | 6, 3, 0, 50, 5, 7 | 0.6, 0.2, 0.1, 2.0, 0.7, 0.5 |
| after | 64, 76, 61, 67, 74, 66 | 1.0, 0.7, 0.8, 0.9, 0.8, 0.6 | 3, 1, 1, 1, 1, 0 | 0.6, 0.2, 0.8, 0.4, 0.4, 0.1 |

So a node pauses about 40% less, and 8 to 12 s of page faults moved to the background. The busiest and the most starved node were both in the first row. The run had no second load, so it does not show the worst case above,
and no gain in the p99 was measured: pauses are 0.3% of the time, and the p99 of 5 s did not rise during the run. The peak memory was 7.2 GiB on average, and at most 7.4.

The remaining pause of 5 ms copies about 10 MB of plans in flight. With more than two shards on a machine of over eight processors, the heap still grows in steps, and nothing is touched in advance.
