# One filing pipeline

## Problem

A request cost 88 µs at its receiver, of which about 55 lay between HTTP and the sequencer. The goal for that part was 20, and the roofline of the whole request is 10.
Three classes checked a plan, and the authorization of its targets was written twice. **The CPU goal is missed**: that part takes at least 33 µs, and the changes below save 4 to 5.

## Structure

`FilingPipeline` takes a submission through its steps. `SubmissionChecker` reads the targets once, and passes them to the pure `FilingRules`. `ReplacementRights` is the only
copy of the targets' authorization. The API still reads targets for `/amend`, a silent flight, a suspended operator and a dry run. This change (44f6d194) passed 200 simulator seeds, and was not timed alone.

## Parser

| option | result |
|---|---|
| A scanner for usual flights before `PlanReader` | Two copies of each field's rule. Not built. |
| A subclass of Jackson's parser with fast paths | Depends on its internals. Not built. |
| **`JsonScanner` under the unchanged `PlanReader`** | Chosen. It finds a string's end and converts a cell eight bytes at a time, and keeps no path or line. On an error Jackson parses the document again and describes it. |

| thread CPU for each plan, in a loop; three alternating runs | fd3020e6 | now |
|---|---|---|
| a request, µs | 4.9, 6.2, 5.4 | 3.7, 3.2, 2.9 |
| its allocation, bytes | 2,460 | 1,780 |
| a plan in a response, on a client, µs | 5.1, 5.5, 4.9 | 10.6, 9.3, 8.9 |

The last row was the price: data binding hands over a Jackson parser, whose value was copied for the scanner. `skyway submit` copied each plan too, so its errors lost the plan's index in an array.
Since b4787876e the scanner reads the value in the original bytes, and Jackson only skips it. A plan of two reservations then took 3.2 to 3.8 µs, against 4.3 to 5.7 before and 3.2 to 3.5 in 0.3.0 (four rounds of one run each).

Both builds read 900,000 seeded plans, most of them mutated. Ids, encodings, zones, deadlines and error messages are identical. At first 2,404 messages differed, because the second parse finished a string while
its current token was still the name. One difference is known: the limit of 1,000 on a number now counts characters, not digits. `JsonInputTest` keeps a comparison with Jackson.

## On a node

Two secure regions, 51 ms apart, shared three cores with the generator. One received the rush at 8,000 operations/s over HTTP/2. Figures are for each operation over 18 s, under a sampling profiler.
The runs alternated, and the outside checker passed each. The host withheld 0.8 core in the third run of the new build, and nothing in the others.

| | 8420a42c | with the scanner, and no stream in `FilingDeadline` |
|---|---|---|
| API threads, µs | 52.4, 53.1, 53.1 | 48.4, 47.6, 54.8 |
| their allocation, bytes | 9357, 9315, 9425 | 8602, 8575, 8593 |
| the receiver's partitions, µs | 36.5, 36.9, 37.8 | 37.3, 36.6, 41.7 |
| the other node's partitions, µs | 16.9, 17.4, 17.6 | 17.4, 17.0, 19.8 |

One profile of each build follows, in µs. The first is from a busier machine, and other changes lie between it and the second. The sum omits routing, futures and admission.

| part | fd3020e6 | 8420a42c | now |
|---|---|---|---|
| parsing | 13.8 | 11.6 | 7.2 |
| validation, encoding, hash, zones and cost | 8.8 | 7.1 | 6.5 |
| token | 3.1 | 2.4 | 2.6 |
| responses | 3.4 | 2.8 | 2.9 |
| filing on the partition, with targets and quotas | 14.0 | 7.7 | 8.1 |
| verdicts and their cores | 4.8 | 3.7 | 3.7 |
| occupancy reads | 3.1 | 2.4 | 2.4 |
| all these | 50.9 | 37.7 | 33.4 |

The guess that handlers and futures cost much was wrong: the whole chain of the coordinator's callbacks took under 1 µs. The time is in reads and cache misses.

**Not built:** one pass from bytes to the encoding, batches for the sequencer, and one authentication for each request instead of two. `CoreInspector` reads every member of a core from
the store to learn its operator (2.4 µs for each operation), although the engine's row has that hash. A row does not say whether its plan is a flight.

## Other interfaces

The same two regions took the rush at 10,000 operations/s in all, on 11 cores. Ten operators added 500 calls/s of one kind to one node, in an open loop. Each figure is one run of 6 s, and only the first
column's ran under a profiler. Each call had to be admitted or cleared; no history was verified.

| call, p50 / p99 in ms | fd3020e6 | now |
|---|---|---|
| `POST /v1/plans` | 57 / 63 | |
| the Java client | 60 / 81 | |
| gRPC, unary; streamed | 60 / 69; 58 / 64 | |
| `/amend` | 58 / 63 | 58 / 62 |
| clearance | 88 / 101 | 86 / 93 |
| `POST /v1/flights` by coordinates | 59 / 65 | 59 / 88 |
| the same with `max_delay_seconds` | 85% failed | 172 / 235, none failed |
| from a submission to its event, among 1,990 feeds | 83 / 101 | 80 / 97 |

The worst gap was `max_delay_seconds`: each request looked up 121 delays as a heavy read. [hub-scheduling](hub-scheduling.md) covers that call. It still takes a latest read before its submission.

The second was the feeds, whose four groups of threads took 1.2 cores: every subscriber went through a timer and a worker for each page, 40 times a second. A subscriber now passes pages without
its events on the thread that read them, for up to 0.3 s. Those threads take 0.48 core; about 0.13 of the gain is on the reader, whose store also changed.

A conversion of coordinates still takes 0.8 ms, about a third of it in H3's `cellToBoundary`. A warm unary gRPC call takes about 130 µs of the API threads, half of it in the library's transport. The warm-up sends no gRPC.

# Second round

## Independent checks

| check | result |
|---|---|
| 120,000 generated plans, against 0.3.0's parser: byte order marks, UTF-16 and UTF-32, Windows-1252, escapes, repeated fields, huge numbers, damaged bytes | 63,566 were accepted. Ids and error codes were equal, except for one plan above 0.3.0's limit of triples. |
| Reading the code | The copy for the scanner turned `1e999` into the string `Infinity`, which a file or a UTF-16 request could then use as a reference. Fixed with the copy's removal; see `PlanFileReaderTest`. |
| 147 requests on a secure node: three kinds of target, seven pairs of token and operator, and seven ways to name a target | No plan was replaced without the right to it. |

## A request at its receiver

Two secure regions on three shared cores each received 4,000 operations/s. The API threads took 58 to 64 µs for a request, and filing and reads took about 18 µs of the partitions. **The target of 45 µs is missed.**
No method has more than 4% of either profile.

| share of the API threads | % |
|---|---|
| answers: encoding, frames and budgets | 17 |
| sockets and TLS | 21 |
| validation, encoding, hash, zones and cost | 13 |
| parsing | 13 |
| HPACK, two fifths of it the Huffman code of tokens | 10 |
| headers and token | 7 |
| admission, polling, routing and futures | 19 |

**One pass from the bytes to the encoding was not built.** It could save at most half of the two rows of 13%, or 8 µs, and needs a second copy of the canonical form. Neither were batches for the sequencer: posting a proposal is under 1% of the partitions' time.
The second authentication of a request is gone (1bf8c9467); it was about 3% of the API threads.

## The other interfaces again

The figures are in [performance](../docs/performance.md#calls-beside-the-rush).

| gap | cause and change | gain |
|---|---|---|
| One open feed costs its node CPU time for every plan of the cluster | Each plan was decoded twice in full, and got two notices with six sets. Notices are now built for subscribers only. | 0.033 to 0.020 core of the feed's thread at 8,000/s, on two nodes of one run. The reader's 0.056 is unchanged; a third of it is RocksDB seeks for each page. |
| Coordinates take 0.8 ms | H3's cell boundaries are cached. | 0.5 ms, for random routes within 1,000 km²; one run each |
| `max_delay_seconds` takes three round trips | Its lookup is a latest listing, which alone took 113 ms. It must precede the filing, or a flight could be booked twice. | Not changed. |
| A call's queries each wait for a poll of the API | Waking the API for them (6415428a8) left a clearance at 89 ms. | None shown, so it was removed. |
