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

Commit 5ca0d2d, one run of each cluster, both at once on eight shared cores at idle priority. The groups are the README's promises.
The middle columns count the checks.

| Promise | Check | 3 × 2, secure, seed 5 | 5 × 1, insecure, seed 6 | Violations |
|---|---|---|---|---|
| 1. Durability | an acknowledged plan survives | 23,639 | 23,393 | 0 |
|  | a refused attempt is never saved | 6,410 | 6,424 | 0 |
|  | only sent plans are saved | 18,961 | 18,954 | 0 |
|  | a repeated plan is saved once | 18,961 | 18,954 | 0 |
|  | an acknowledged plan is never refused as too old | 2 | 6 | 0 |
| 2. Verdicts | verdicts follow the serial rule | 18,961 | 18,954 | 0 |
|  | conflict cores are true and minimal | 9,340 | 9,126 | 0 |
|  | a verdict never changes | 27,333 | 27,392 | 0 |
|  | positions are unique and ordered | 18,960 | 18,953 | 0 |
|  | positions follow real time | 18,961 | 18,954 | 0 |
| 3. Replicas and reads | replicas end identical | 6 | 5 | 0 |
|  | digests are equal exactly for equal sets | 1,102 | 1,097 | 0 |
|  | state counts match the applied set | 1,102 | 1,097 | 0 |
|  | a plan read matches its applied set | 5,024 | 5,117 | 0 |
|  | replaced_by matches the applied set | 4,999 | 5,092 | 0 |
|  | occupancy matches its applied set | 4,373 | 4,493 | 0 |
|  | a dry run matches its applied set | 802 | 873 | 0 |
|  | a listing has no gap and no foreign plan | 862 | 827 | 0 |
|  | a session read includes acknowledged plans | 9,093 | 9,182 | 0 |
|  | the feed has no gap and no repetition | 24,122 | 38,261 | 0 |
| 4. Partitions | a minority acknowledges nothing | 1,483 | 1,870 | 0 |
|  | a minority answers reads without a session | 98 | 114 | 0 |
|  | the majority side acknowledges | 1,620 | 1,500 | **5** |
| API | a valid request gets a documented status | 41,474 | 43,475 | 0 |
|  | 429 and 503 carry Retry-After | 5,420 | 7,502 | 0 |
|  | errors have a code and a message | 5,695 | 7,697 | 0 |
|  | a 504 does not deny the save | 250 | 164 | 0 |

No node exited by itself. **No safety promise was violated, and one availability check failed.** In the 3 × 2 run, 2.2 s into an
outbound partition, five plans on the majority side got 503 within 70 ms of each other. The record shows that the recorder had sent nothing for
the 0.39 s before. Its event loop also runs the proxies, so all links were cut for that time. The four remaining nodes logged a
lost majority, as documented for a silence of 400 ms, and had it back 0.25 s later. The checker excuses only recorder stalls above 1 s.
That threshold is unchanged and the run was not repeated. The remedy is to give the proxies a process and a core of their own.

`edges.py`, on the same commit with 3 × 2 secure nodes: 210 of 210 passed, of which 101 only build a large occupancy. It covers the limits of plans and reads,
malformed input, scopes, respelled plans, an old window resent, HTTP/2, gRPC, backup and restore by digest, a foreign or locked
data directory, and `--force-recovery` after the loss of a region.

`plant_errors.py` planted 14 errors, one at a time, in the first 5 × 1 record, and the checker reported each under the expected check.
Among them are a lost plan, a saved refusal, an overload that all replicas admit, an incomplete core, a stale session read and a gap in the feed.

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
- Overload (the load is far below capacity), wrong clocks, packet loss, a full disk, and failed writes.
- Twelve regions, more than two shards, rush rates, histories longer than minutes, and latency. The nodes ran with a 10 ms flush
  interval, a 1 GB heap, no warm-up and only the first compiler tier.
- HTTP/2 and gRPC under faults; each got a few requests on a healthy cluster.
- The content of explanations and certificates, active-plan listings, outside token issuers, token expiry, the console, the client
  library, the importer, `reshard` and `reconfigure`.
- Availability during the first and last 2 s of a fault, and during a fault in which the recorder itself was stalled.
- A refused attempt of a plan that also had an acknowledged or unknown attempt: a client cannot tell which one was saved.
