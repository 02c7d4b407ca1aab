# Blocked UDP is under-reported

Reports: public 10
Status: fixed

An independent tester (a model) dropped all UDP under three running nodes. After some starts `skyway_peer_tcp_links` showed 0, 1 and 1 instead of 2 on each.

**Cause.** Two nodes that connect at once keep both connections, and send on one. The other's link is idle, so it never stalls and keeps its valid path. `SessionRegistry` reported the larger datagram size of the two.

**Fix.** Only the connection on which the node sends reports a size. Among the links of several generations the smallest counts.

**Test.** `DatagramTransportTest.reportsBlockedUdpBesideIdleConnection` holds back the preferred connection until the other has a valid path.
