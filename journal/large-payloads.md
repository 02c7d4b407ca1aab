# How does a large plan cross a narrow link?

## Problem

A plan of 950 kB takes 1.6 s on a link of 5 Mbit/s. Reports waited behind it, so the nodes [lost their majority](bug-large-plan-costs-majority.md).
In simulation it also cost its leader the stream on links of 10 Gbit/s, because a link without a measured capacity is paced at 64 Mbit/s.

## Options

| option | assessment |
|---|---|
| Fragments of the entry, with reports between them | Not built. The majority stays, but the stream's watermark waits for the entry, and every verdict with it. From 1.5 s on, nodes refuse plans |
| Fragments as log entries | Not built. Relays and fetches would be covered too, but it changes the stored format, and no log base or snapshot may split a plan |
| 429 above what the link carries in 350 ms | Not built. An idle link does not know its capacity, and a valid closure could never be filed |
| **Send the payload first, and stamp it afterwards** | Nothing waits for a plan without a position. The log is unchanged, and a lost fragment costs only a fetch |

A plan above 32 KiB is *staged*: the sequencer refuses it, and its partition proposes it again every 10 ms, until the peers have its bytes. The entry's frame then only refers to them. After 4 s the plan gets 429, and a resend continues the transfer.
One plan is staged at a time, and an urgent one first. A peer with under a quarter of the others' rate is not awaited. Both messages need cluster version 6.

## The window

The milliseconds until 950 kB commit, for three simulated members with deep queues and a round trip of 60 ms, or (*) 100 ms:

| rule | 5 Mbit/s | 100 Mbit/s | why it was left |
|---|---|---|---|
| No staging | majority lost | discarded by a takeover | |
| The whole window as one fragment; times 4 while its echo is under 35 ms late | 5,100 | 350 | The fragment's own transmission counted as a queue |
| Eighths of the window | 2,300 | 330 | A congested link has too few frames for eight fragments |
| Halves after a gap | 3,800* | 600* | The bursts again counted as a queue |
| Bursts until the first queue, and then paced over the round trip | 3,000* | 480* | A busy processor delays echoes too, and would close the window |
| **The same, shrinking only while the link reports congestion** | 2,300* | 480* | |

The other plans' watermarks then lag by at most 200 ms, or 420 with a queue of only 50 ms, whose losses can still cause one short takeover. At 2 Mbit/s the plan takes 6 to 10 s, and so needs resends.

## Cost

On an idle fast link, a plan above 32 KiB waits one more round trip, and one of 1 MB three. The window stays open for 2 s, and a plan that fits it is appended at once. Smaller plans cost one comparison of their size.
