# What earns its lines

## Problem

A review named hand-written code that a library could replace. A shortcut on the request path stays only if it saves at least 1 µs a request.

## Response shortcuts: kept

Thread CPU time in ns for one call, three alternating runs with the node's JVM options, on a busy shared machine. *Cold* writes 2 MiB between
calls, as other requests' work would, and includes the cost of reading the clock. The HTTP rows include the write to a loopback socket.

| call | state | shortcut | library |
|---|---|---|---|
| an admitted verdict: `ResponseWriter`, Jackson | hot | 241, 207, 237 | 1,118, 1,008, 858 |
| | cold | 2,137, 2,285, 2,268 | 3,866, 3,787, 3,860 |
| 10 occupancy entries | hot | 1,197, 1,538, 853 | 5,285, 4,591, 3,077 |
| | cold | 2,364, 2,384, 2,727 | 4,796, 6,096, 5,289 |
| 100 occupancy entries | hot | 8,765, 8,799, 9,308 | 25,718, 28,200, 31,620 |
| an HTTP/1.1 response: one buffer, Netty's encoder | hot | 3,341, 4,392, 3,007 | 6,657, 6,854, 8,496 |
| | cold | 9,601, 9,691, 9,256 | 11,571, 11,338, 11,641 |

The guess was that both would fall under the limit. A verdict does in a hot loop, with 0.6 to 0.9 µs saved. But a node never formats verdicts in a
loop: cold, `ResponseWriter` saves 1.5 to 1.7 µs, and 0.2 µs for each occupancy entry. The single buffer saves 1.6 to 2.4 µs cold. It was not measured with TLS.

## Configuration codecs: mostly replaced

| option | assessment |
|---|---|
| Jackson reads and writes records | not built: it would need a second definition of strictness (unknown, repeated and null fields, no coercion) and a translation of its exceptions, to keep messages such as `regions[0].lat is -96.8, expected degrees from -90 to 90` |
| **Jackson writes records, and `JsonRecords` reads them through `JsonInput`** | chosen for the airspace, the topology and the round-trip matrix. They lose 186 lines, and the binder adds 103. Messages come from the same code as before, and a test holds the hashed bytes |
| the same for the shard map | not done: it is one flat object, and most of its code is defaults that a record needs too |
| the same for the cluster manifest | not done: it must refuse a newer `format_version` before it meets that version's unknown fields |

The review's estimate of 300 lines was too high.

## The second promise checker: merged

The simulator and `skyway verify` each checked the same promises, and each was stricter somewhere. The simulator now passes its history to the verifier, in `lab/checker`.

| gained by | checks |
|---|---|
| the simulator | real-time order on corridors; a plan against its session; ids against content; minimal cores |
| `skyway verify` | a token covers its own plan; a read reaches its token; real-time order when only a retry got the verdict |

The simulator keeps what needs its true clock or the replica's own queries. It also still requires the serial rule's exact conflict, where the verifier accepts
any minimal one. Its 200 fixed seeds passed the added checks unchanged.

## Leftovers of 0.4.0: few

The product grew from 113,808 to 135,312 lines of Java. The guess was that replaced designs had stayed beside their successors. It was wrong: under 200 lines were unused or repeated.

| search | found |
|---|---|
| reachability in the bytecode, from the commands and the client's public methods | no unused class; 7 unused methods and 3 unused fields, deleted |
| the same from `lab/` and the tests | 29 methods that only tests call. Five are gone; the rest are the client's API, the simulator's controls or short overloads. `MergedWorkload` moved to `lab/` |
| constants, counters, metrics and options without a use | `--zone-policy`, which 0.2.0's upgrade steps already removed |
| repeated lines, and methods with similar tokens | eight constructions of a plan without reservations, a plan's replaced ids and the measurement of disk space, each now written once |

The growth is new function. `server` gained 9,800 lines, among them 3,100 for salvage and 1,500 for datagram transport; `link` has 1,800, and `storage` gained 2,300 for index images, the id index and block repair.

Four classes had a second job, which moved to `PlanBodyCodec`, `IdentityFile`, `LargeResponses` and `FirstStartGuard`. `StatusRegistry` and `ReplicaCalls` remain candidates.

Kept on purpose:

- **`SubmitAnswer` and the other API bodies keep their names.** Programs for 0.3.0 and generated clients name them, and a record has no alias. Deprecated supertypes would add 14 files, and still break `List<PlanAnswer>`. Internal classes and methods say `Response`.
- **`findPlansNear` and `findLocalPlansNear`**, for the same programs.
- **The hand-written `with…` methods.** RecordBuilder was not tried.
