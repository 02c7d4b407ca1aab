# A link that fails in one direction blocks the failover to another region

Reports: the simulator's [lasting faults](lasting-faults.md)
Status: fixed

A node's messages did not reach another shard's node in its region, while the other direction worked. Its requests for that shard timed out for as long as the fault lasted, although it reached that shard's majority.
It was seen only in the simulator.

**Cause.** `ShardDirectory` took any message as an answer to its pings, including the other node's own pings and votes.

**Fix.** A node in use is pinged after 500 ms without a pong, and is unresponsive after 2 s without one.

**Test.** `ShardFailoverTest.failsOverFromNodeThatSendsButDoesNotReceive`, which failed before.

**Cost.** Two pings a second from each worker to each node that it uses.
