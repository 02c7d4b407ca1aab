# One silent node makes a burst of a Java client's calls fail

Reports: v7 clients 3
Status: open

An independent tester (a model) paused the nearest of three nodes, and started 256 bookings and 500 clearances on one client. About 345 were answered within 3 s. The others left the silent node at 11 a second,
and in two runs 112 and 103 failed at their timeout of 30 s, beside two idle nodes. Without the pause all were answered within 3 s. No answer was wrong.

**Cause.** A shard's [retry budget](client-multiplexing.md) holds `maxInFlightCount` retries, and then gains 10 a second. More calls can be in flight, because urgent plans have their own queue and reads have none.
`RequestSender` charges the first failover from a silent node like a retry after 429, although it adds no load.

No fix was tried, and no test shows it. The options are to exempt that failover, or to refund a retry that followed a silence and got its answer.
