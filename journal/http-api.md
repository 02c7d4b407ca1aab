# The HTTP API: threads and cost per request

## Problem

The busiest node takes 10,000 requests a second. Its share of the node's core for HTTP was set at 0.25, or 25 µs a request. A read
of a million entries or a 1 MiB plan must not delay those requests.

**That target is missed: the API thread uses 53 to 70 µs a request.**

## Design

- Raw Netty on epoll, with one event loop that parses, validates, encodes and hashes each plan. Armeria was not measured.
- The executor hands a result to the event loop as a task. Netty signals the loop only while it sleeps, so a batch of verdicts shares
  a wake-up.
- Bodies above 32 KiB, large answers and metrics go to two workers; signature checks and TLS handshakes to two others. A large answer is
  pulled in chunks of 128 KiB, each when the previous one is written. Byte budgets turn slow clients into 429s.
- HTTP/2 streams and HTTP/1.1 connections share one handler. gRPC shares the services and the event loop.
- The feed polls the listing instead of hooking the executor, so it adds nothing to the verdict path and resumes from the store.
  Subscribers share pages.

## Measurements

All on a 32-vCPU AMD EPYC virtual machine with a load average of 30 to 70 from other work, so they are noisy, probably high, and single
runs. The load is the rush at 10,000 operations/s (93% writes of 1.3 KB, 7% occupancy reads) on one node, over loopback. CPU is that of the
thread `skyway-api` in `/proc`, over about 10 s after at least 100,000 requests. Runs marked * followed a warm-up workload with the same flights, which raised the
share of exclusions (to 33% in the TLS run, the only one where it was read).

| client | nodes | user µs | system µs | wake-ups a request |
|---|---|---|---|---|
| `bench run`, HTTP/1.1 | 1 | 39 | 26 | 0.30 |
| the same, under `perf` * | 1 | 38 | 32 | 0.23 |
| the same, under `perf` * | 2 | 37 | 30 | 0.09 |
| a Go client, HTTP/1.1 | 2 | 36 | 18 | 0.10 |
| a Go client, HTTP/2 | 2 | 53 | 11 | 0.11 |
| `bench run`, HTTP/1.1, TLS and tokens * | 2 | 49 | 20 | 0.02 |

The TLS run was not in a steady state: it fell behind for most of its 22 s (p99 968 ms). Handshakes of the connections that the client opens when latency
rises are the suspected cause; that was not confirmed. gRPC was not measured.

The profile of the second row:

| part | share |
|---|---|
| `writev`, which on loopback includes the client's TCP input and its wake-up | 33% |
| JSON parsing | 13% |
| `epoll_pwait2` | 9% |
| serializing answers | about 11% |
| canonical encoding and hashing | 4% |
| `recvfrom`; HTTP decoding; validation | 3%; 2%; 2% |

The rest is flat, in Netty's pipeline and the futures. System calls alone take about the whole 25 µs on HTTP/1.1, so no parser reaches the
target there. HTTP/2 saves a third of the system time and spends more than that on a child channel for each stream.

In a loop on one thread: parsing 7.8 to 10.7 µs a plan, validation 0.6 to 0.9, encoding and hashing 1.2 to 2.5, one occupancy entry 0.4 to 0.8.

## Changes, and wrong guesses

| change | its own effect |
|---|---|
| A thread that only accepts | A cold node at 10,000/s had saturated its loop: connections timed out, 71,201 requests were retried, and the backlog lasted 34 s. With it: no retries, and 7 s. One run each, at different machine loads. |
| Own RFC 3339 parser | 45 to 90 ns a time, against 800 ns or more for `OffsetDateTime.parse`. |
| Own formatter for whole seconds | 45 to 60 ns against 85 to 145. Formatting was only 1% of the rush's profile; it matters for large occupancy reads. |
| Streaming parser without a string for each cell | Expected to beat a tree by far. It does not: `readTree` alone, without conversions or checks, took 4 to 7 µs (and 26 to 70 µs in one disturbed series). It stays for its field paths and early refusals. |

Netty's void promises cannot close a channel, and `Http2MultiplexHandler` must be added after its codec. Socket tests found both.

## Not tried

An HTTP/2 handler on Netty's frame listener, without child channels, is the likeliest way toward 25 µs: it keeps the shared writes. io_uring
would batch the system calls of HTTP/1.1 but not the TCP work. [tls-cost](tls-cost.md) has the later change to BoringSSL. More event loops
(`-Dskyway.api.threads`) raise the ceiling, about 18,000 requests a second for one saturated loop here, at the cost of more wake-ups.
