# A burst of idle connections could reset a valid one

Reports: none
Status: fixed

`NodeStallTest.acceptsConnectionAfterMoreIdleOnesThanFileDescriptors` showed it once on a loaded machine.

**Cause.** The event loops close evicted connections. If they lagged, the acceptor reached the limit and reset new connections.

**Fix.** At the limit, the acceptor waits up to 2 s for an eviction in progress. The first fix covered only HTTP, because the gRPC acceptor shared a thread with connections. It now has its own.

**Test.** `ConnectionLimitTest.waitsForPendingEvictionAtLimit` and `ApiEventLoopsTest.grpcAcceptorWaitsForEvictionsOnBusyLoops`, which failed before.

**Cost.** New connections wait in the listen queue meanwhile. A node with a gRPC port has one more thread.
