# The Java client's connection stalls under BBR

Reports: [the table of times](time-table.md#why-the-slowest-were-slowest)
Status: open

On a host whose default congestion control is BBR, a busy connection stalls for 200 ms about every 10 s, while BBR probes the round trip.

**Cause.** The nodes and the load generator [select Reno](congestion-control.md#api-connections). The JDK's `HttpClient` exposes no socket, so the Java client cannot. A fix needs another HTTP library.

**Test.** `ClientCongestionControlTest` reads the algorithm of the client's socket, and expects the host's default. It does not time the stall.
