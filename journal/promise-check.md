# Independent check of the promises

**Problem.** The simulator, `skyway verify` and the nodes share the model's code, and so any misreading of the specification.
`tools/promise-check/` was written from the specification and `docs/` alone, by someone who wrote none of the product. It knows
only `bin/skyway`, the API, signals and file names. Product code was read only to fix the two defects below.

## Method

`record.py` starts real nodes on loopback, 40 to 85 ms apart, with a TCP proxy on each peer link. Sixteen clients of four
operators send 250 operations/s, open loop, to random nodes, dead ones included. Every attempt and answer is recorded.

- **Operations:** 66% new plans, 6% repeats, 28% reads and dry runs. A tenth of the new plans go out as three concurrent copies,
  30% of the attempts are respelled, and 40% have `wait_ms` 0 or 60. Some plans replace others, and 3% have a window that becomes
  too old within 20 s. A quarter of the acknowledgements are followed by a session read on a random node. Two feeds keep changing nodes.
- **Conflicts:** 24 cells in six distant areas, two corridor networks and `max_linked_corridors` 4. About half of the plans are
  excluded, by all five rules, and 1.3% are quarantined.
- **Faults,** in random order: SIGKILL of a minority, of a majority, of all, and repeatedly during recovery; SIGKILL of all with a
  minority's disks erased; SIGTERM; SIGSTOP of a minority and of random nodes; empty disks; old disks; random bytes in the log, the
  store and the index; a partition both ways, outbound and inbound; a third of the links blocked at random. At the end all nodes
  are killed once more, and each lists every plan.

`check.py` replays the final listing through its own brute-force serial rule, and compares every observation with that replay.

## Result

RESULTS

## Defects found

| Defect | Fix |
|---|---|
| With shards, a forwarded plan with an unknown outcome got a 504 whose message said "the plan is not saved". Status and code were right; the text was one copy's refusal. | 17d93c5; now checked |
| A peer socket that closed right after its accept, as behind a proxy, logged a stack trace for each attempt: 850 in one run. | 17d93c5; 0 in the next run with that topology |
| `wait_ms=600001` is accepted, where `docs/api.md` said "at most 600,000". | The page now says that the value is reduced, and the edge check no longer expects a 400 |

Earlier passes, with the same load and faults, found no other violation:

| Commit | Cluster | Saved plans |
|---|---|---|
| 9800623 | 3 regions × 2 shards, secure | 19,470 |
| 9800623 | 5 × 1, insecure | 16,778 |
| 17d93c5 | 3 × 2, insecure | 19,099 |
| ce46485 | 5 × 1, secure | 20,414 |

The first run of `edges.py` ended early: one of 101 plans of 10,000 triples was not acknowledged, and the script did not keep the
answer. The nodes logged a lost majority while a second cluster saturated the same eight cores. The script now reports each of these plans. It passed in
every later run, each without a second cluster, so starvation is the likely cause, but that is not proved.

## Not checked

- **Power loss.** SIGKILL leaves the page cache intact, so a missing sync would pass.
- Overload (no run provoked a 429), wrong clocks, packet loss, a full disk, and failed writes.
- Twelve regions, more than two shards, rush rates, histories longer than minutes, and latency. The nodes ran with a 10 ms flush
  interval, a 1 GB heap, no warm-up and only the first compiler tier.
- HTTP/2 and gRPC under faults; each got a few requests on a healthy cluster.
- The content of explanations and certificates, active-plan listings, outside token issuers, token expiry, the console, the client
  library, the importer, `reshard` and `reconfigure`.
- Availability during the first and last 2 s of a fault, and during a fault in which the recorder itself was stalled.
- A refused attempt of a plan that also had an acknowledged or unknown attempt: a client cannot tell which one was saved.
