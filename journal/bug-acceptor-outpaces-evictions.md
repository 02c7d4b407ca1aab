# A burst of idle connections could reset a valid one

Reports: none
Status: fixed

`NodeStallTest.acceptsConnectionAfterMoreIdleOnesThanFileDescriptors` showed it once on a loaded machine.

**Cause.** The event loops close evicted connections. If they lagged, the acceptor reached the limit and reset new connections.

**Fix.** At the limit, the HTTP acceptor waits up to 2 s for an eviction in progress. The gRPC acceptor shares a thread with connections, so it still refuses at once.

**Test.** `ConnectionLimitTest.waitsForPendingEvictionAtLimit`, which failed before.

**Cost.** New connections wait in the listen queue meanwhile.
