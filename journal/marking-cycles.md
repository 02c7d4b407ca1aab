# Marking cycles in an almost empty heap

## Problem

Equal runs of the rush had a p99 of 95 ms or of several hundred. We blamed the hosts, and one collector log had shown only young pauses of 7 to 17 ms.
The log of another start showed a marking cycle every 6 to 8 s, at 200 to 700 MB of a 2,008 MB heap. On an overloaded machine its remark pauses took 32 to 128 ms,
and its mixed pauses up to 70.

G1's adaptive threshold subtracts the expected allocation during a cycle. We infer that it fell to 0: touching the heap at the start allocates gigabytes a second, and the
marking thread has a low priority. We did not log the threshold itself. Whether a start was affected varied.

## Options

| option | result |
|---|---|
| **A fixed threshold of 80%** | The logs that we read afterwards had no cycle in a rush of 22 s. Nodes of two cores already used it. |
| **No class unloading in a concurrent cycle**, and thresholds for metaspace and the code cache that start none | Remark pauses of 1 to 11 ms, on a quiet machine, so not comparable with the above. |
| **A young generation of up to 1 GiB**, where the heap has the space | A collection every 8 s instead of 3.3 s. A fixed 1 GiB with six threads gave 92 to 95 ms in each of 14 quiet seconds. |
| The parallel collector | Not tried: it compacts the index in one pause. |

These went in together, with a faster warm-up and cheaper corridor checks. Dense conflicts then had a p99 of 94.9 ms and a first second of 105, against 99.6 and 320 (one run each).
So no gain was measured alone. The price is 600 MB more memory for each node.

Runs on a host that withheld 2 cores were also slow, at 257 to 323 ms. Their collector logs were not kept, so we do not know how much of that was marking.

## A stall that was not the collector's

Twelve nodes on one machine, with `-Xmx6g`, stalled for 0.5 s about every 15 s from 2.5 million plans on. One node with that heap limit then took 3.1 million plans on three cores, beside an overloaded generator.
It had no marking cycle under load, and its heap did not grow. Young pauses took 10 to 61 ms, and reaching a safepoint at most 3.3 ms. The stall's cause is not known.
