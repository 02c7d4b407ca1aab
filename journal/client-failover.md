# How does the Java client leave a failed region?

It waited 5 s for a silent node, and as long for each silent neighbour. All of a region's clients then moved to the same neighbour.

| option | assessment |
|---|---|
| An attempt timeout of 1 s | Not built. It would abandon every long read, queued burst and slow link |
| Send each slow request to a second node too | Not built. Every replica applies both attempts, just when the cluster is slow |
| **Probe the health after 300 ms. Leave after 500 ms of silence, but only if another node answers a probe** | The second condition shows that the fault is not the client's own link or pause, and skips neighbours that failed too |

A request leaves early at most twice, because a large upload can block its connection's probes. Among the four nearest regions that answer, it takes the lowest product of latency and requests in flight,
so no node has to report its load. A failed node is used again only after a healthy probe. The [retry budget](client-multiplexing.md) is unchanged.

With `bench overload --regions 5 --failed-regions 2 --rate 500` on three cores, in one verified run, a failed region's Java client had a p50 of 78 ms and a p99 of 1,088 ms over the 10 s of the failure.
The other regions' p99 was 162 ms. With one of three regions at 1,000/s, the two p99 were 995 and 138 ms.

With twelve regions at 40,000/s on one 32-core machine, in single unverified runs, that client had a p99 of 913 ms while Dallas hung, and 1,032 ms while five regions did. The other regions' plans had 1,040 and 200 ms.
That client sends only 100 plans a second, and the rest of a failed region's load does not move, so the spreading is still tested only by `EndpointSelectorTest`.
