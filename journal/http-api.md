# The HTTP API: threads and cost per request

## Problem

The busiest node takes 10,000 requests a second. Its share of the node's core for HTTP was set at 0.25, or 25 µs a request. A read
of a million entries or a 1 MiB plan must not delay those requests.

**That target is missed.** The first version used 53 to 70 µs a request. [A second pass](#second-pass) took 20% off that over
HTTP/1.1 and 36% over HTTP/2, and halved the allocation.

## Design

- Raw Netty on epoll, with one event loop that parses, validates, encodes and hashes each plan. Armeria was not measured.
- The executor hands a result to the event loop as a task. Netty signals the loop only while it sleeps, so a batch of verdicts shares
  a wake-up.
- Bodies above 32 KiB, large answers and metrics go to two workers; signature checks and TLS handshakes to two others. A large answer is
  pulled in chunks of 128 KiB, each when the previous one is written. Byte budgets turn slow clients into 429s.
- HTTP/2 streams and HTTP/1.1 connections share one handler. gRPC shares the services and the event loop.
- The feed polls the listing instead of hooking the executor, so it adds nothing to the verdict path and resumes from the store.
  Subscribers share pages.

## First measurements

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

## Second pass

In a 12-node rush at 40,000/s the API threads took 3.0 to 3.3 of 14 cores, or 78 µs a request. The goal was half the CPU and half the
allocation. On the busiest node, system calls and wake-ups were 39% of the profile, JSON parsing 16%, validation, encoding and zones 10%,
and the answers' JSON 10%.

### Method

A single-region node answers in 4 ms, so it has few connections and warm caches. The figures below instead come from the real `ApiServer`
with one event loop, in front of a stub replica that answers after 80 ms. It excludes one plan in eight and returns 35 entries for a usual read.
A C program sent 40,000 operations of the rush in a cycle, at 7,000/s, in turn on 1,000 connections (2 or 8 for HTTP/2). That profile
matches the real node's within a few points, except that the kernel has 48%.

The host was busy, and one build's time varied from 42 to 72 µs between runs. So the builds ran **at the same time on the same requests**, and
the figure is the ratio of their threads' CPU time over 3 to 6 windows of 25,000 requests. Two copies of one build gave 0.99.

### Results

Before is `1108673`, and after is `80ad25e`, which also has the poll interval of 1.2 ms from `7019a11`.

| load | µs before | µs after | ratio | bytes allocated |
|---|---|---|---|---|
| HTTP/1.1 | 59 to 72 | 48 to 53 | 0.80 (0.82 without the last two changes and the interval) | 10,759 to 5,457 |
| HTTP/2, 8 connections | 67 to 81 | 43 to 52 | 0.64 | 14,831 to 6,986 |
| HTTP/1.1, `long-routes` | 45 to 56 | 36 to 45 | 0.79 | 9,735 to 4,696 |

Real single-region nodes under `bench run` at 4,000/s, side by side, in three windows of 6 s (µs a request):

| interface | before | after |
|---|---|---|
| HTTP/1.1 | 53, 52, 73 | 45, 43, 56 |
| HTTP/1.1 with TLS | 91, 100, 73 | 59, 111, 62 |
| HTTP/2 with TLS | 65, 65, 62 | 49, 51, 47 |

The cause of the window at 111 is unknown. `skyway verify` passed on both HTTP/1.1 histories of the new node.

### Each change's own gain

| change | CPU, of the preceding build's | bytes allocated |
|---|---|---|
| One SHA-256 state and buffer a thread; no sorting of sorted input; cell validity without JNI; zones without a hash set | −6% and −2% in two runs | −1,490 |
| Cells through a digit table, dates through a month table, the next field name predicted | −2% and −2% | −230 |
| `ResponseWriter` instead of data binding for verdicts and occupancy | −1% and −4% | −1,270 |
| `Exchange`: a usual response in one buffer (`send`, not `writev`), the body in the loop's buffer, decoded targets cached, no relay future | −8% | −1,900 |
| A bit filter for corridor cells, and the response copied from its array | −2% | −100 |
| Reads of at least 8 KiB | none measurable; kept for the garbage of bodies that arrived in two parts | −150 |
| The answer converted in the replica call's own future | −2% | −160 |
| HTTP/2 on Netty's frame listener, without a child channel and a timer for each stream | about −18%: the build gave 0.70, where HTTP/1.1 gave 0.85 | about −2,700 |
| HTTP/2 without the priority tree | −5% | −150 |

The rows of 2% are near the method's noise. A request needs one `recvfrom` and one `sendto`, and `strace` saw no `epoll_ctl`.

A young collection copies 250 bytes for each waiting request, down from 355 (the stub's 56 included). The decoded plan was never among
them: it died when the executor had filed it. A `Submission` now leaves it on the API thread.

### Threads cost more than code

Eight HTTP/2 connections at 3,300/s, the rate of an average node:

| busy event loops | 4, before | 4 | 2 | 1 |
|---|---|---|---|---|
| µs a request | 118 to 128 | 89 to 99 | 62 to 73 | 46 to 59 |

Each loop pays its own wake-ups and cache misses. The first connections used to go to all four loops, and now go to two. One would be cheaper
still, but it would cap a node with a few multiplexed connections at one thread, which shares its CPU with the protocol thread.
Moving a connection when its loop saturates would give both. It was not built: `GOAWAY` changes what clients see under load, and
registering a channel with another loop would have to move its timers and unanswered requests.

### Failures and wrong guesses

- **Half the CPU was out of reach over HTTP/1.1.** The kernel and wake-ups are now half of the time.
- A read costs half as much as a write because it sends an ACK: the verdict comes after TCP's 40 ms of delayed acknowledgement. At 2,500/s
  connections were idle for longer and the read fell from 16% to 4% of the profile, probably because the ACK was sent on arrival, in the
  sender's context. `TCP_QUICKACK` would only move that cost, so it was not tried.
- Netty's pooled allocator instead of the adaptive one: 0.99, so no change.
- A memo of the latest corridor mask left that lookup above 2% of the profile. The filter replaced it.
- `Exchange` at first kept more alive than the handler before it (385 bytes), until the futures were merged.
- Tuning around Jackson gave only 2%. Parsing is still 17% of the thread, in about 180 tokens a plan. A scanner of our own would be a second JSON
  parser with its own error messages, and was not built.

### Equal behaviour

The old and new builds read 200,000 operations of five workloads and 1.4 million mutations of them. Ids, encodings, zones and error
messages were identical. Of 4,000 mutated raw HTTP/1.1 exchanges, 4 or 5 differed in two runs, all malformed. A malformed `HEAD` request no longer
gets a body. A malformed request that is pipelined before a half-close got its 400 where the old build had closed.
Over HTTP/2 a `HEAD` request no longer gets a body either, and an idle stream is reset up to 1/32 of the timeout later.

## Not tried

io_uring would batch the system calls of HTTP/1.1 but not the TCP work. gRPC was not measured. [tls-cost](tls-cost.md) has the change to BoringSSL.

## Details of connections and feeds as built

From three quarters of the HTTP connection limit on, each new connection evicts the oldest one that has sent no valid token.

Every `GET` also answers `HEAD`. A response repeats the request's `X-Request-Id`, of up to 128 letters, digits and `_.:=+/-`. Errors and
slow requests without one get a generated id.

While another shard has no majority anywhere, the feed's position stands still. After 10 s, if a node of that shard still answers,
`replacement` and `closure` events are sent with that position, and again in order afterwards. The 10 s start anew when the feed's
own node has caught up after a start, or after over 5 s without a majority.

To replay a long feed, request many messages at once. A blocking Java stub requests them one by one, which is about 15 times slower.
