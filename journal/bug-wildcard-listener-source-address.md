# A wildcard listener replies from the wrong address

Reports: public 11
Status: fixed

An independent tester (a model) started nodes on `0.0.0.0`, as the image does, with secondary addresses in the topology and a stateful firewall. Every link used TCP.

**Cause.** The kernel selects a datagram's source by its route. So the reply to a probe came from the primary address, and matched no flow of the firewall.

**Fix.** If an accepted connection's local address is not the route's source, the node also binds that address. A link replies from the socket at which the peer's datagrams arrive. Other nodes keep one socket and one system call for each flush.

**Rejected.** Netty has no `IP_PKTINFO`. Always sending from the TCP connection's address fails behind a local proxy, whose connections arrive on the loopback address while the datagrams do not.

**Test.** `DatagramTransportTest.repliesFromTheSecondaryAddressOfWildcardListener`, whose proxy filters replies itself, so it needs no firewall.
