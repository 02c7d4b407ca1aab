# HTTP/2 streams

## Problem

A request cost 88 µs at its receiver, against a target of 45. An outside profile gave 15 µs to HTTP/2 and HPACK and 8 to the TLS pipeline,
and estimated that a decoder without Netty's stream objects would save about 20.

## Options

| option | result |
|---|---|
| A child channel for each stream | Replaced earlier: [http-api](http-api.md). |
| `Http2ConnectionHandler` with a frame listener, up to 6ce8e725 | Each response is four buffers with their promises and flow-control entries, which `SslHandler` then joins. |
| **Netty's frame reader and HPACK, with our stream table, flow control and one buffer for each batch** (4172469b) | 10% less CPU on the API threads, for about 500 more lines. |
| Netty's frame writer too | Not built: it creates the buffers and promises that were to go. A frame header is nine bytes. |
| Our own frame parser | Not built: Netty's takes 0.5% of the thread. |
| Tokens cached by their HPACK bytes | It needs our own HPACK decoder, and all of HPACK took 4 µs. [Built later](request-path.md). |

## Measurements

Two single-region nodes, which differed only in that commit, ran at the same time on eleven shared virtual cores. Each took the same rush with TLS and tokens on
two connections. The figures are the API threads' CPU time for each operation, over 12 s after 25 s of load, under the profiler. Under 0.02 cores were stolen.
Every operation was answered, and `skyway verify` passed on the new node's three histories.

| operations/s | before, µs | after, µs | ratio |
|---|---|---|---|
| 4,000 | 79.8 | 71.9 | 0.90 |
| 8,000 | 57.8 | 52.0 | 0.90 |
| 4,000 | 74.8 | 66.8 | 0.89 |

The last run's profiles, in µs:

| part | before | after |
|---|---|---|
| parsing, validation and services | 31.4 | 31.1 |
| streams, flow control and frames | 11.1 | 5.7 |
| TLS | 10.0 | 7.2 |
| sockets | 8.7 | 9.1 |
| HPACK | 4.0 | 3.9 |
| polling, parking, routing and budgets | 9.7 | 9.8 |

**The estimate of 20 µs was too high; the gain is 6 to 8.** It stays because the busiest receiver saturates first. Sockets, TLS and polling are paid for each batch,
which at this rate holds two or three requests, so only longer poll intervals lower them. AES-GCM itself needs 0.8 µs.

## Behaviour

`Http2ConformanceTest` was written first, and passes on both handlers: windows, lengths, stream limits, floods and random frames. Known differences:

- The receive windows are not enforced, because bodies are consumed on arrival and `BufferBudget` bounds them.
- The first frame need not be SETTINGS, and DATA for a closed stream is ignored without a reset.
- A client that does not read is closed at about 2 MiB of unsent frames, instead of at a count of control frames.

## Real clients

An independent test on one secure node found no defect. Node sent 6,000 concurrent requests with resets, trailers and bodies in pieces of 7 bytes, and 1,500 of the answers were matched to their plans. It read listings with windows
from 1 byte to 2 GiB, and sent bodies at and above the limit. curl, `nghttp`, `h2load` and the JDK's client covered `Expect`, early refusals and CONTINUATION frames.
