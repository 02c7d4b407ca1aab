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

## Injected delays

`--link-delays` holds each frame at the sender, so `skyway dev` needs no root. It is off by default because
it only adds latency. The protocol thread polls twice in each flush interval, so a delay is rounded up to
the next poll, and handshakes are not delayed.
