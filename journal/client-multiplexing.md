# One connection for each node, and retries that do not multiply load

## Problem

The client held one HTTP/1.1 connection for each request in flight, 256 by default, each with its own TLS handshake. In an overload every
request failed over at once and multiplied the load. Its feed crashed on each `error` event, and a cancelled future leaked a permit.

## Transport

HTTP/1.1 had been chosen because the JDK keeps a dead HTTP/2 connection in its pool ([client-retries.md](client-retries.md)). Netty
would offer pings and cleartext HTTP/2, at the price of a large dependency in users' programs. Instead each address has its own JDK client, which is
replaced after a failure or a silence. Concurrent first requests wait for one health probe, since each would open a connection.
Through a counting proxy, 300 submissions with up to 256 in flight used 1 connection, and a second after the first was silenced. Throughput was not measured.

## Slow or dead

A node delays a 429 by up to 8 s, beyond the attempt timeout of 5 s. Treating that as a failure would move the load to the next region, and report an
unknown outcome. A timeout of 10 s would double the failover from a dead node. So at four fifths of the timeout the client probes
`/v1/health`, and waits on only if the node is healthy.

## Inactive plans

An `active` field leaves every existing `status() == ADMITTED` wrong. A further status value would differ from the API's, and leak into
the JSON of the commands and into verification. An exception fails safe, and names the current amendment.

## Found on the way

The feed dropped every event at or below its last position, and so exactly the early withdrawals that a node sends while another shard has no majority.

## The retry rules as built

With TLS, all requests to a node share one HTTP/2 connection; without, each has an HTTP/1.1 connection. A request goes to its shard's node in the home region, then to the same shard in the other regions by distance, then to
the configured endpoints. A node that failed is tried last for 10 s. A plan's id derives from its content, so resending
never books it twice.

| Event | The client |
|---|---|
| No connection, timeout, 503, 504 | Tries the next node. After the last it waits for `Retry-After` and starts again |
| No answer, but the node reports itself healthy | Waits up to 10 s, because an overloaded node delays its refusals |
| 429 | Waits for `Retry-After` and tries the same node |
| 202 | Reads the plan until it is decided |
| Any other 4xx | Fails at once |
| No endpoint answers during `connect` | Fails after one attempt at each |

All requests share a retry budget: a burst of `maxInFlightCount` (at least 32), then 10 a second and one for every 10 answers.
A request waits for its turn until its timeout.
