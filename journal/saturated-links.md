# How does a saturated link keep deciding?

## Problem

With every link capped at 75% of what the busiest region sends, twelve regions decided 46% to 77% of the plans at a p99 above 9 s, although the links together had twice the capacity that the rush needs.
Two controllers measured the same link: `core/link` by packets, and replication's `SendWindow` by the echoes of frames, several hundred milliseconds later.

## Design

The link is the only owner of that logic. It reports a `LinkState`, and `LinkBacklog` turns that into [limits](../docs/protocol.md#congestion-control). The TCP fallback carries the link's packets, so it needs no second controller.

The roofline for one busy member with demand D, links of capacity C and n peers: it appends x and forwards the rest, so each link carries x + (D - x) / n. With D = 20 and C = 14, x is 13.4 and nothing is refused.

## Steps

The simulation has twelve members at packet level, with the rush's skew (20, 11, 8 ... 2 Mbit/s), and links of 15 Mbit/s with a queue of 50 ms for 3.5 s. Each row adds to those above it, in one seed.

| change | highest watermark lag | p99 of the 5 s | what the trace showed next |
|---|---|---|---|
| The link's backlog replaces the window, and a member with a backlog forwards to the fastest peer | 1,910 ms | not measured | Before the sender had noticed anything, the peers found it late. They took its stream over, and asked for relays and fetches: 2.6 times the bytes |
| The receiver detects the queue itself, and allows for it; a round with little traffic does not lower the capacity | 881 | 1,872 | The busy member took a watermark lead, and so forwarded everything to one peer, which took a lead too. Soon all had 500 ms, which lasts for 12 s: the slow recovery |
| No lead for a queue; forwarding in turn; no repair packets for drops at a queue | 1,047 | 3,071 | Relays still started while the peers' reports were a one-way delay old |
| **No relay for a queue below 300 ms** | 287 | 238 | |
| **The receiver's queue flag starts the pacing** | | 172 | |

My first suspect had been the two controllers. They were slow, but the collapse came from three remedies for a slow *node* (takeover, lead and relay), each of which moves a whole stream onto the next full link.

The receiver sums the rises of the one-way delay from packet to packet, and ignores a rise above 5 ms. A queue grows in small steps, and a pause or a new route in one.

| attempt that failed | why |
|---|---|
| Forward to the member with the earliest estimated verdict | All of a member's links are equally full, so appending always looks better. The gain is for the other plans |
| Forget the capacity 2 s after the last queue | At 60 kB/s with an unlimited queue, the next burst queued for 7 s. The rate now stays within twice the capacity for 20 s |
| Only multiplicative gains | Links that shared a downlink stayed at 36 and 224 kB/s, and the slow ones lagged by 4 s. An additive 10 kB/s gave 0.4 s |

A segment that omits entries has no watermark, so withholding entries stops a peer's verdicts. Appends therefore stop 150 ms before it.

## Real nodes

Three secure regions at 3,000 operations/s, of which 2,800 are plans; the busiest link sends about 4 Mbit/s. The outside generator retries at once in the next region. Single unchecked runs, without stolen time.

| links | build | decided/s | accepted, p50/p99 | 503 answers | normal after the repair |
|---|---|---|---|---|---|
| 1.5 Mbit/s for 15 s | 3060d4cd, on 3 cores | 956 | 632/4,933 | 91,321 | 12 s |
| 1.5 Mbit/s for 12 s | new, on 11 cores | 2,600 | 319/1,660, and 410 after 4 s | 0 | 2 s |
| 4 Mbit/s for 8 s | new | 2,804 | 66/81 | 0 | at once |

A second run at 1.5 Mbit/s, with later changes, decided 2,346 a second, and had a p99 of 106 at 4 Mbit/s. The first seconds are slow because admission queues for 2.5 s before it refuses.

## Twelve regions

[The performance page](../docs/performance.md#packet-loss-and-a-lagging-node) has three unchecked runs at 40,000 operations/s, from before the last change below. What they do not show:

- The rush's demand moves, so phases differ by more than their fault. The busiest node sent 17 Mbit/s on each link before the cap of 15, and 14 after it; the phase with reordering had 27.
- **Bursts miss by 2 to 13 ms.** A link learns the run length from its own first burst, which costs a round trip, and about a quarter of a 10 s phase's bursts are first ones. Sharing it between a node's links was rejected [before](datagram-links.md).
- **Two faults outlasted their cause on that machine,** whose 32 cores also ran the generator and the emulator. After 8 s of `slow-node`, which followed the bursts, the nodes took 24 cores for 29,700 plans a second, and had not recovered after 12 s. The same followed 7 Mbit/s. Each plan then took 1.6 times its usual bytes.

On twelve separate machines at 70,000/s, above their capacity, 35% of the plans were forwarded and 5% proposed twice, while starved nodes overflowed their sockets. The first version forwarded for a backlog on *any* link, which cannot help if the recipient is slow.
It now forwards only while every majority includes a congested link. The counters do not tell how many of those plans a watermark lead had forwarded.

## A falling MTU

The large packets were lost while small ones arrived, which the link took for congestion, so it fell to its lowest rate. The lost packets then went over TCP, where later datagrams overtook them, and so counted as lost again.
Now a stall is detected in half the time, all packets follow the oversized ones until those are acknowledged, and a smaller probe's reply resets the rate. `PathValidatorTest.keepsItsRateWhenTheMtuFalls` requires at most 600 ms once, and no delay after 1.5 s.

Three secure regions on three cores at 1,200 operations/s, in single runs, with the MTU lowered to 1,300 and 10 s later to 1,000:

| build | 503 answers | highest p99 of a second | Mbit/s in all, from 11 |
|---|---|---|---|
| 3060d4cd | 2,798; 1,767 | 2,737; 1,613 | 14; 23 |
| the above | 112; 103 | 1,056; 1,171 | 24; 42 |
| **no repair packets over TCP, and the allowance outlasts the delay by 600 ms** | 0; 0 | 475; 599 | 16; 20 |

## Tests that changed

`NarrowLinkTest` keeps its limits, but runs over the real links instead of delayed frames. Its test of forwarding waits 1 s after the load instead of 5 s, because the limit no longer outlasts the congestion by 60 s.

## Independent tests

A tester (a model) ran three secure regions, with every answer checked by the outside tool. There was one run of each, and no promise broke.

| faults | result |
|---|---|
| 2,000 operations/s; one region's links at 1.2 Mbit/s | about 90% decided meanwhile, and normal within 2 s |
| all links at 2.5 Mbit/s with a queue of 1 s; a node killed and restarted | The other two decided everything until it voted. Then 100 to 640 plans a second for 3 s, and a p99 of 7.8 s; [fixed](bug-rejoin-over-full-links.md) |
| the same at half the rate and 1.45 Mbit/s | The node did not catch up until the cap ended, and the others were not delayed |
| 1,000/s; pauses of 250 ms and 3 s | normal within 2 s of each |
| 0.9 Mbit/s, which is too little, and a pause of 1.2 s | about half decided, and normal 6 s after the cap |
| the same without the pause, but with UDP blocked | hardly any verdict for 2 s, then about 80%, and normal 4 s after the cap |

## Details as built

These rules and values of release 0.4.0 are too detailed for the [manual](../README.md#documentation).

| backlog | rule |
|---|---|
| 200 ms | Its appends wait. Both rules ignore links with less than a quarter of the majority's capacity. |

While a link delays a peer that still sends packets, its echoes and watermarks may be 600 ms later, and it gets no watermark lead. The recipient prefers other peers as relays and for fetches.

The backlog also drives [overload control](../docs/architecture.md#overload-control). Messages between shards have no window.

A node sends each of its plans to every other region, at about 280 bytes for a plan of the [rush](../docs/benchmarking.md#workloads). Reports add 0.3 Mbit/s to each link at a flush interval of 10 ms, and more at a shorter one.

| traffic among twelve regions | 3,000 operations/s | 40,000 operations/s, calculated |
|---|---|---|
| into each node | 9 Mbit/s | 80 Mbit/s |
| on each link from a region that takes a quarter of the plans | 2 Mbit/s | 20 Mbit/s |

Provide twice that: while links lose packets, [repair packets](../docs/protocol.md#links) add a third to the busiest ones, and up to 10 Mbit/s each if the losses come in bursts.
