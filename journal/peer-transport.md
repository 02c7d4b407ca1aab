# The peer transport

## Problem

A verdict in a shared zone waits for a watermark from every active stream, so it feels the slowest of 11
TCP connections. Three things stall one: bulk data in front of a frame, retransmission backoff after a
partition, and a lost packet.

## One port, three threads

Live, executor and bulk traffic have their own connections and threads, but the topology has one peer
port. An 8-byte preamble before TLS names the class, so the listener can move the socket to its thread
before it has TLS state. Public-key operations and name resolution run on virtual threads.

Connections carry both directions, so that acknowledgements share packets with data. If both sides
connect at once, both sockets stay open and both sides send on the lower node's. Closing one would lose
the first message between two shards, which are connected on demand.

## Reconnecting

`TCP_USER_TIMEOUT` closes a connection after 1.5 s without an acknowledgement, and overlapping attempts
follow every 150 ms, because the kernel repeats a SYN only after 1 s. No heartbeat is needed, and a busy
thread cannot cause a disconnection unless its socket's buffer fills.

With three regions in network namespaces, 80 to 112 ms apart, the first connection was open 0.13, 0.22
and 0.15 s after partitions of 4, 7 and 10 s. Plain TCP was not measured; its timeout doubles throughout
the partition.

## Packet loss

At 0.1% loss and 500 frames a second, a connection stalls for about a round trip every 2 s: 5% of the
time. Calculated for 11 inbound links, the share of time in which some link is stalled is:

| Copies of each frame | Some link stalled |
|---|---|
| 1 | 43% |
| 2 | 2.7% |
| **3** | 0.14% |

A p99 needs three. They triple the live traffic, so a link sends them only after `TCP_INFO` has shown two
bursts of retransmissions within 30 s, and until 30 s after the last. One partition is one burst; two in
quick succession also turn the copies on. UDP with erasure coding would cost fewer bytes, but needs its
own congestion control and encryption, and was not built.

On the same three regions at 300 operations a second, a clean network caused no copies. With 0.1% loss
they turned on, and p99 was 114 ms and p99.9 179 ms. The clean run before it gave 147 and 200 ms, on
colder nodes of an overloaded machine, so this shows only that the mechanism works. Its own gain, on 12
regions, was not measured when it was written.

My first duplicate filter kept only the highest sequence number. That drops frames that are merely
reordered when the sender changes sockets. The filter now has a window of 512 numbers for each start of
the peer, so a forwarded plan is delivered at most once.

## Faster detection, and pacing

With 0.5% loss on every link, the p99 was 127 ms. I suspected the congestion window, which then holds about 17 packets, so that frames would leave in one burst for each round trip. The timeline
showed another cause: links needed up to 8 s to turn their copies on, and the p99 was about 100 ms afterwards. Four changes went in together, and with the [frame pacing](frame-pacing.md):

- Repaired losses on two links within 3 s turn the copies on for all links. A partition gives no acknowledgements, and so does not count.
- The spare connections of a long link stay open.
- `TCP_INFO` is read every 50 ms, not 250.
- While copies are on, each connection spreads slightly more packets than its window over the round trip.

Twelve secure nodes at 10,000 operations/s, 20 s of loss, three alternating runs each, in ms:

| commit | p99 | p99.9 | seconds with a p99 above 110 | p99 of the last ten seconds, each |
|---|---|---|---|---|
| deeda02 | 127, 129, 127 | 148 to 151 | 7 or 8 | 97 to 104 |
| 7139446 | 100, 102, 99 | 128 to 132 | 1 | 95 to 105 |

So detection gave nearly all of the gain. The two kinds of pacing together lowered a typical late second by about 3 ms, and were not separated.

## Injected delays

`--link-delays` holds each frame at the sender, so `skyway dev` needs no root. It is off by default because
it only adds latency. The protocol thread polls twice in each flush interval, so a delay is rounded up to
the next poll, and handshakes are not delayed.

## The connections in 0.3.0

[Datagram links](datagram-links.md) have since replaced the three copies.

A node connects to its shard group, and to the shards that its plans cross. Replication, votes between shards and catch-up have separate
connections with bounded queues. A full queue drops messages, and the protocols send them again.
A connection whose data stays unacknowledged for 1.5 s, or unanswered for 3 s, is replaced. While a link with a round trip of 15 ms or
more loses packets, and for 30 s afterwards, its frames travel on three connections, which triples its bytes. Losses on two links do so for all.
