# Deadlines of requests

## Problem

Nothing bounded the age of an attempt. Four independent testers (models) showed a write taking effect long after its client had given up: from a paused node's sockets, from a backlog of
delayed flights, and by reading also from a peer's forwarded copy ([bug-request-never-expires.md](bug-request-never-expires.md)). Plans are idempotent, so a late copy is harmless only while
the client sends the same plan. A dispatcher that has lost its storage, and a call that reads before it files, send another.

## Design

| step | clock | where |
|---|---|---|
| The sender states when it gives up | service time, learned from `Skyway-Time` | `DeadlineClock`, `deadlines.py` |
| The receiving node takes that, or at most 45 s from the arrival | monotonic | `DeadlineService`, `PauseDetector` |
| Each submission converts what is left to a highest position | position clock | `RequestDeadline`, `PlanService` |
| Whoever stamps compares the position | position clock | `Stamper`, unchanged |

The deadline is in the `WriteAttempt` of the request's context, so a service that files plans has no code for it. A context without one cannot submit.

## Options

**The clock between nodes.** My first design added a deadline in service time to `Submit` and `Proposal`. I dropped it before building it, for two reasons. It needs cluster version 6, so a
cluster would keep the bug until its finalization. And the service time belongs to one shard: while most clocks of one shard are 400 s ahead, it would refuse every forwarded plan, and its own
forwarded plans would live 400 s too long. The shards share the position clock, and every copy already carries `until`, which 0.4.0 checks too. The objections to a position were these:

- *It ignores the lag.* Only the remaining duration is converted, at a voting node, so a lag cancels out. Across a downtime the position clock steps by up to 5 minutes, which ends every copy in flight.
- *The clock can run at half speed.* The conversion subtracts a lead that it knows. If the service time steps back while a copy is between two nodes, that copy can live twice as long. This remains.
- *A resend inherited the first copy's `until`.* `PendingPlan` now proposes for the oldest request that has not expired.

A bound on the position is also what a lookup needs: a read above it has seen the plan, or the plan never exists, however late its entry commits.

**A timeout or a time from the sender.** A timeout, such as gRPC's, starts when the node reads it, so it cannot cover a proxy. It is honoured, but only the absolute time closes the gap.

**How the client learns the time.** Its wall clock may be wrong. A read of `/v1/recovery` before writes costs a round trip every few seconds, and after a step of the service time it fails writes
until the sample ages. With the header, the Java client needs no further request, and a refusal corrects its estimate. Python has no first request, so it reads `/v1/recovery` once, and after a minute
without an answer. My first version failed the attempt when a proxy dropped that answer, which an existing test showed; the wall clock now stands in. Other answers omit the header, so that
requests without a deadline pay nothing.

**The attempt's or the call's timeout.** The attempt's, so that the Python client never has two live attempts after a timeout. Java gives up a silent node after 1 s, but a healthy one after 10 s,
so its abandoned attempt lives up to 10 s. Calls that read and then file must therefore be conditional too.

**A request that is read after a pause.** One tester suggested closing all connections unread. That loses stored verdicts and feeds, and misses connections in the accept queue. Kernel receive
timestamps are not available through Netty's TCP channels. So every request that is read within 2 s of a pause, or up to 15 s while sockets still have a backlog, counts from the pause's start. After a
pause of over 43 s this refuses fresh requests too, so the node reports itself unhealthy meanwhile. [gRPC's timeout and a missing `as_of`](bug-pause-is-ignored-by-timeout-and-as-of.md) are backdated too.

**45 s** leaves a margin to the manual's minute, and exceeds the clients' 30 s and the 22 s that the slowest disks need.

## Limits

Without a stated deadline, the node cannot see a wait in a proxy, in an HTTP/1.1 pipeline, behind a gRPC stream's flow control, or in a suspension that stops the monotonic clock.
