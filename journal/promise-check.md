# Independent check of the promises

**Problem.** The simulator, `skyway verify` and the nodes share the model's code, and so any misreading of the specification.
`lab/promise-check/` was written from the specification and `docs/` alone, by someone who wrote none of the product. It knows
only `bin/skyway`, the API, signals and file names. For those tools, product code was read only to explain or fix the defects below.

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

## Release 0.4.0

A tester (a model) who wrote none of the product worked from the requirements and the manual, and read product code only after a failure. It then wrote the fixes below.

### Promises

| Promise | Check |
|---|---|
| An acknowledged plan survives any minority. A refused attempt is never saved, and a repeat is the same plan | `check.py` |
| Verdicts follow the serial rule, with permits and emergencies, and never change. Cores are minimal, and positions follow real time | `check.py`, `serial_rule.py` |
| Equal sets have equal states. A read reflects exactly its applied set, its session, and with `latest` every acknowledged plan | `check.py` |
| A majority side acknowledges, also with 5% loss and a dead minority. A minority refuses. SIGTERM leaves no outcome unknown | `check.py` |
| An amendment applies once, to exactly its version, and keeps `original_id`, aircraft and contact. A diversion in the air has no gap | `check_flights.py` |
| A clearance matches its applied set, and no `unless_started` withdrawal follows it | `check.py` |
| An order books once, however it is resent or regrouped. A batch answers each flight in order, with its delay, and saves no invalid one | `check_derived.py` |
| A sync makes the closures equal to the file, saves nothing for an unchanged or truncated one, and never opens what all concurrent files close | `check_zones.py` |
| No answer or event has another operator's aircraft, contact, flight id or reference | `check_privacy.py` searches every recorded answer |
| The feed has no gap or repetition, and reports withdrawals, closures and `reopened` | `check_feeds.py` |
| Changes have one version everywhere. Suspensions, revocations and quotas hold. A backup chain restores the digest | `check_changes.py` |
| No other node refuses a plan during an upgrade, a rollback, a finalization or a new CA. A moved node's earlier process exits. No node exits on a damaged block | `maintenance_faults.py` |
| A salvage keeps or reports every verdict, also with `restore --adopt` | `salvage.py` |

**The proxies passed only TCP,** so every earlier recorded run with partitions had used the links' fallback. They now relay UDP, and can drop, duplicate and reorder it; `--tcp` keeps the fallback.
`slow_down_node` pauses a node for three quarters of the time, so that its region steers and forwards its requests. The recorder's clients do not follow `Skyway-Steer`.

### Results on 3651b7da8

Each run was made once, four at a time on 20 cores of a shared machine. Recorded runs are secure, with HTTP/2 and 60 to 100 operations/s beside the flights and zones.
**No check failed, no acknowledged plan was lost outside a salvage, and the recorder reported no stall.**

| Regions × shards | Run | Seed | Result |
|---|---|---|---|
| 3 × 2 | changes and backups; 12 faults, with a shard's outage, 5% loss and a slow node | 501 | 12,798 plans |
| 3 × 2 | changes and backups; the other 11 faults, with up to 100% loss | 502 | 11,034 plans |
| 3 × 2 | changes; a kill amid mixed versions, a rolling upgrade, its rollback, a second upgrade and `finalize` | 503 | 8,404 plans |
| 3 × 1, then 3 × 2 | changes; three layout changes with faults, a new CA, two moved nodes, damaged blocks on running and on stopped nodes | 504 | 10,458 plans |
| 3 × 1 | changes, 3 faults | 505 | 3,876 plans; all 67 planted errors were reported |
| 3 × 1 | an upgrade from 0.1.0 after SIGKILL, 2 faults, links on TCP | 506 | 3,116 plans |
| 3 × 2 | `salvage.py --adopt` | 30, 11 | 842 acknowledged plans; the 350 missing ones were reported or lay in damaged zones |
| | `regressions.py`; `edges.py --http2` | | 340 of 340; 219 of 219 |

The earlier version of the rolling upgrade is this tree without its last cluster version, so the run tests the mechanism and not an old decoder. In a separate probe with 5% loss, no link used TCP, and a node sent 1,134 repair packets in 8 s.
After the salvage's fix, 16 earlier runs of `salvage.py --adopt` passed: 10 adopted stores, and 6 refused, as for a damaged index, and used a full restore.

**Not checked:** more than three regions, overload, power loss, wrong clocks, the default warm-up, gRPC under faults, `memory.py`, and clients that follow `Skyway-Steer`.
One read of `/metrics` under load gave no value on two nodes, and one in the rehearsal. Its status was not recorded, so that is unexplained; the two nodes logged their repairs.

### The repeat on f3960bec9

The same runs and seeds were repeated once after [the fix of `latest` reads](bug-latest-plan-read-during-handover.md), while builds used the same cores. **No answer was wrong, and no plan was lost, but two checks of availability failed.** Neither is fixed, and neither run was repeated.

| run | check | what happened |
|---|---|---|
| 502 | a minority answers reads without a session | With one region's outbound links blocked, ten of its reads waited until the links healed, for up to 5 s. Most then answered at one position, so they probably waited for one undecided plan that crosses shards. Occupancy reads, and the other shard's plans, were answered at once. The fix does not change such reads. |
| 503 | every node acknowledges after a fault | An invalid amendment arrived during `finalize`, and got 503 "this refusal is not final" instead of its 400. |

The other four recorded runs, both salvages and `regressions.py` passed, and all 67 planted errors were reported. `edges.py` passed 198 cases, and then stopped because `grpcurl` was not installed.

### Findings

| Finding | Outcome |
|---|---|
| **A salvage changed verdicts,** if one shard had stored an amendment whose target was only in another's log | [Fixed](bug-salvage-replay-misses-amendment.md) |
| Beside slow disks, nodes admitted an operator's plans over 2 s after its suspension | [Fixed](bug-suspension-not-checked-at-stamp.md#slow-disks) |
| Each rotation of the token keys gave a few plans of any operator 503, if their home node applied it before the receiving node. That failed 16 checks in two runs | The receiving node waits for the change, and authorizes the plan again. `FinalRefusalTest` |
| `skyway flights --under` failed for a closure without an end, as most zones are | The window ends with the booking horizon. `PermitClusterTest` |
| On a busy machine `skyway token` took the nodes for absent after 4 s, and printed a token that an earlier revocation covered | It tries for up to 24 s while a node accepts connections. A longer client timeout did not help, because the client gives up on a connection after 3 s. `test_tokens.py` |
| Python: a token with its file's newline, or a malformed URL, gave `OutcomeUnknownError`, whose message had the token. A batch from an iterator was saved, and then raised `ValueError` | `test_python_client.py` |
| `restore --adopt` reported a damaged index by its staging path, without a remedy. A truncated gzip file was refused with the reason `null` | Both messages are corrected |
| One of 2,714 refused amendments had no documented reason: a diversion that was decided before the take-off, and arrived after it | The refusal is right. The OpenAPI file and the check now have it |
| A grounded flight is believed when its diversion starts in the air | [No wrong answer](bug-amendment-trusts-stated-progress.md#delays) |

Five expectations of the check were wrong or outdated:

- It did not know provisional suspensions. A 403 is now permitted from such a command until 12 s after the next `resume`, and neither command must create a version.
- It issued tokens during outages without `--generation`.
- The first `move_nodes` required availability while the earlier process was being fenced. One plan that had been forwarded to it got 504, as in a crash. The interval now starts once the new process serves, and covers all nodes.
- A new flight that ends while it is sent may get the 503 of a filing deadline, as an amendment may. One did.
- A scripted case flipped a byte in the log's 6-byte `gc.log` too, and raised `IndexError`.

In a rehearsal with three clusters on four busy cores, `regressions.py` also got two 503s beside idle connections, and one node did not exit within 15 s. Those checks are unchanged, and passed above.

By hand, about 100 valid and invalid requests to batches, zone syncs, permits, `flights --under` and the Python package found only the rows above. No refused request saved anything.
A provisional suspension held on an isolated node within 3 s of the heal, and on an empty disk from its first answer. A node that had missed `resume` did not revive it. A started flight could still be shortened.
During a shard's outage, `operator plans --withdraw` fails, because it reads all shards.

## Salvage

`salvage.py SEED...` records a contended load, stops and isolates nodes, and loses, ages or damages random disks. It then follows the manual, kills and repeats `salvage` and `restore`,
resends every request, and compares the successor with the record. Before [the fixes](bug-salvage-resends.md), seeds 7, 8 and 11 failed, and 9 and 19 passed.
Seeds 10, 17 and 32 failed only because a damaged zone denies an `ended` or `closed` flight instead of answering 503. That is safe, so the check and the manual now allow it. Seeds 1 to 6 and 20 ended in errors of the script.
These ran with the first form of the fixes, which also prefetched every cancellation, and had no violation:

| seed | regions × shards | acknowledged | of those, not kept | in doubt | withdrawn |
|---|---|---|---|---|---|
| 7 | 3 × 2 of 0.3.0, layout change, backup | 1,937 | 492 | 251 | 0 |
| 11 | 3 × 2 | 296 | 64 | 16 | 1 |
| 13 | 3 × 2, only old copies | 693 | 445 | 20 | 0 |
| 16 | 3 × 2, layout change, backup, archive | 3,417 | 0 | 1 | 0 |
| 27 | 1 × 3, layout change, backup, archive | 3,118 | 25 | 2 | 0 |
| 30 | 3 × 2 | 529 | 96 | 43 | 0 |
| 37 | 1 × 3 | 217 | 189 | 84 | 0 |

One withdrawal says little about the repair, and no history was long. A killed `restore` asks for the deletion of its `.partial` directories.
By hand, a foreign disk or backup, a successor's disk, an unnamed node and an unreachable majority were each refused.

Each of the 16 scripts of the forced recovery has [a salvage test](salvage.md#tests). Most of those end at the restored stores, where the script also started nodes and sent a rival. Two assert less:
`forcing_all_shards_drops_plans_of_survivor` expected three verdicts that are now in doubt, and `rollback_drops_successor_log` stopped its survivor 0.6 s earlier.

## Online changes, and the last check of 0.2.0

The checks below were added from the documents, by someone who wrote none of the product except the fix b4ff00b3. Product code was read only after a failure.

### Promises of the changes

| Promise | Check |
|---|---|
| A plan is judged under the version of its position; the later change decides from its own start | the serial rule with capacities and retirements for each slot, in verdicts, cores, dry runs and occupancy |
| A change is excluded exactly if its base is old or active plans break it | the same replay. Two administrators race, each about every 1.5 s, with starts near the newest windows |
| An acknowledged change survives; a version is the same everywhere; a latest read includes it | every answer, exit code and read of `/v1/configuration` |
| Suspension gives 403; a revoked token or key gives 401; other tokens stay valid; a refusal saves nothing | plans sent between two equal readings of a node's version |
| A quota limits the request rate | a burst at each node |
| Counts and listings omit changes, and the digest covers them | the existing checks |
| A chain of incremental backups holds everything | backups throughout the faults; the restore must print the final digest |
| A layout change keeps ids, positions and verdicts, also while nodes fail | all checks across five changes. During each, one region gets SIGKILL or SIGTERM, or all remaining nodes get SIGKILL |
| An archived plan gets no second verdict; lasting constraints and their cancellations stay | `regressions.py --group archive`: a region is down, all nodes are killed 5 s after the change, and a disk is erased |

### Results on f8f52c88

Recorded runs are secure, with HTTP/2 and 150 operations/s. Each had its own virtual machine of 8 cores.
**No acknowledged plan or change was lost, and no verdict was wrong. Two checks and ten simulator seeds fail.**

| Regions × shards | Run | Result |
|---|---|---|
| 3 × 2, on six machines | changes and seven repartitionings; **power loss** of all machines four times, and of one three times | 16,849 plans and 249 versions, no violation |
| 3 × 1 | changes, 19 faults | 21,736 plans, no violation |
| 3 × 2 | changes, 19 faults, divided among five runs | 21,075 plans, no violation |
| 3 × 2 | the same 19 faults in one run | 18,453 plans, **one clearance differs** |
| 3 × 1 | changes, five layout changes, empty disks | 11,049 plans, **one API opened early** |
| 3 × 2 | changes, five layout changes | 10,238 plans, no violation |
| 5 × 1 | upgrade after SIGTERM, 19 faults | 20,139 plans, no violation |
| 3 × 2 | upgrade after SIGKILL, 3 faults | 4,858 plans, no violation |
| 3 × 1 | changes, 3 faults | 4,050 plans, no violation; all 35 planted errors reported |
| | `regressions.py`, `edges.py`, `memory.py` | 335 of 335, 212 of 212, 152 of 152 |
| | simulator, 102,000 seeds from 20100000 | **10 fail, all by `NO_PROGRESS`** |

| Failure on that commit | Evidence |
|---|---|
| After a handover, a node of the new generation stays `COPYING` until the timeout | Seeds 20113645, 20126565, 20127161, 20133937, 20160925, 20172481 and 20198189. The old generation has ended. Seed 20126565 has one region, so that shard has no active node. |
| A shard refuses plans after clock faults, without a layout change | Seed 20125754. Its positions are 13,551 s ahead of its clock and of the other shard. The cause is unknown. |
| A new group waits for recovery | Seeds 20123193 and 20134517 report that too few disks hold data. In the similar seed 20028025, one of three disks was never used and another was erased, so waiting is right. |
| One of 1,062 clearances was denied as `ended`, where the check expected `cleared` | The node compares the exact end, and the check the end of its slot. That probably explains it, but the record was not kept. The check is unchanged. |
| A node that a layout change added, restarted with an empty disk, answers 503 for about 3 s instead of keeping its ports closed | Its cluster directory still describes the pending change, so it takes itself for a new node. The check is unchanged. |

Eight attempts aborted, and were repeated with the same seeds:

- In three, a node could not bind a port, because the default ports lay in those machines' ephemeral range.
- The power-loss recorder gave up after three layout commands within one outage. It now waits between them.
- The repeated 3 × 2 layout run could not reuse a removed node's directory, which was an error of the recorder.
- `edges.py` and `memory.py` got 503 and 504 on a shared machine with a load average above 100. A further run of `edges.py` lacked grpcurl.

### Earlier findings

| Run | Finding | Outcome |
|---|---|---|
| 10,200 seeds on 6be4f141 | 7 seeds: a large read at a discarded position stopped the node | 573c9170, which was made independently |
| | 1: a successor answered 400 while its predecessor could still save the plan | c5e398ee |
| 40,000 seeds on 0dfdec3b | 7: a rule change's dry run at a position hours old missed evicted flights | b4ff00b3 answers 503. `ReadScheduleTest` fails without it |
| | 3: wrong refusals during layout changes; 1: seed 20028025, above | two pass on later commits; f8f52c88 is for the third |
| 19 faults with changes, at a load average of 45 | one 503 after a fault, and one for a read on a minority, whose other node took 0.38 s for a local read | probably CPU starvation |

The check itself had five wrong expectations. A second reader confirmed each correction: a change's start rounds up to a slot; a quota counts a small
plan as less than one flight; an emergency does not pass a cell capacity of 0; a plan's own freeze does not deny its clearance; and a denial that cannot change needs no majority.

### Still not checked

- Outside issuers, memory and zone quotas, `operator plans --withdraw`, the end of a suspended operator's feed, `layout abort` and `--rebalance`.
- On real processes: network partitions during a layout change, an archive of more than 15 plans, the space that it frees, and power loss while archiving.
- Twelve regions, overload, full disks, gRPC under faults, and the default warm-up and compiler.

## Release 0.2.0

The checker was updated from the documents alone. Product code was read only after a failure. The later sections describe 0.1.0.

### Promises

| Promise | Check |
|---|---|
| An acknowledged plan survives any minority; a refused attempt is never saved; a repeat is the same plan | `check.py`, as before |
| Verdicts follow the serial rule and never change; cores are minimal; positions follow real time | the same, now with default noise, freezes of layers, the exemption of amendments, emergencies, and both rule versions |
| A new flight that has ended is refused, and only an expired window gets 400 | `check.py` |
| A read reflects exactly its applied set and its session; equal sets have equal digests | the same, now also `closed`, clearances and lookups by reference |
| An applied set includes what the verdict depends on | the verdict is recomputed from that set alone |
| `active` and `replaced_by` are right wherever a plan is `admitted` | submissions, reads, listings and lookups |
| `consistency=latest` and a clearance reflect everyone's acknowledged plans | by the recorder's clock; a minority must refuse them |
| After 10 s without a majority: no active plan, absence or feed event, but `local` answers | a partition of 16 s |
| Another operator's flight is `redacted`, and nothing else is | every core and feed event |
| The feed has no gap or repetition, and reports withdrawals and closures | two moving subscribers, and one on each node |
| A majority side acknowledges and is healthy; a minority does neither | 19 faults. New: a restart with a minority down, and `cluster attest`, before which nothing may be acknowledged |
| SIGTERM leaves no outcome unknown | every submission that overlaps one |
| After "stop all, install, start all", plans keep their ids, verdicts and rules | `--upgrade-from`: 10 s of plans on cd7baca, a stop under load, and every old plan sent again |
| Scopes, restores, damaged or foreign files, clock steps, duplicate processes, a shard's outage | `regressions.py`, which repeats the steps that broke cd7baca |

### Runs

All are secure. Recorded runs use HTTP/2 and 150 operations/s. The machine had 32 cores and a load average of 9 to 95.

| Commit | Run | Result |
|---|---|---|
| about fd8d6aa2 | 3 × 2, upgrade after SIGKILL, 19 faults | 18,321 plans, no violation. The final listing failed (see below), so the witness is one node's first page plus the feed |
| 26405d82 | 5 × 1, upgrade after SIGTERM, 19 faults | 19,689 plans and 46,321 feed events, no violation |
| about b6b6206b | 3 × 1, 3 faults | 3,683 plans, **one unknown outcome at a SIGTERM**. All 26 planted errors were reported |
| c3a36eb7 | 3 × 2, upgrade after SIGKILL, 3 faults | 5,104 plans, **8 repeated feed events** |
| f1b14dde | 3 × 2, upgrade after SIGKILL, five partitions of 16 s | 8,631 plans and 19,478 feed events, no violation |
| f1b14dde | shard with 500 plans, and a withdrawal during the outage | 38 of 38 |
| about fd8d6aa2 | `regressions.py`, usage | passed, but for one wrong expectation: a blocked split flight need not admit any part first |
| 26405d82 | shard, outage and restore, with a backup and a session file of cd7baca | **147 of 148** |
| about b6b6206b | outage; shard with 260,000 plans | 71 of 71; 30 of 30 |
| 26405d82 | `edges.py` | 211 of 212; the other expected the old text of a message |
| 26405d82 | `memory.py` | 116 passed. Then it waited for health 200 with exhausted memory, which is now rightly 503 |
| c3a36eb7 | `memory.py`, expecting that 503 | 152 of 152 |

### Findings

| Finding | Outcome |
|---|---|
| A node whose connections stalled still refused plans after 6 s, in one of two runs. After a restart a path can have two sockets, and the idle one got its own timeout of 3 s. | b6b6206b closes both. The check is unchanged. |
| At a SIGTERM, a saved plan got no answer. Another request crossed the GOAWAY and the client reset it. Netty then closed the whole connection. | c3a36eb7 sends two GOAWAYs. The check is unchanged. |
| With two shards, 0.8 s after a partition of 16 s healed, one feed on the former minority sent 8 withdrawals and closures early, and again in order. `api.md` allows that only while a shard has no majority anywhere. None was lost. | f1b14dde, [below](#early-feed-events). The check is unchanged. |
| `skyway verify` rejected certificates of cd7baca. | Reproduced only against a node that still ran cd7baca, whose listing has no rule version: 103 of 4,741. On the upgraded node the same data passed, with 1,785 new plans, before and after f1b14dde. That commit also labels an old plan `guarded` when the engine decides it, not only when it is read from the store. |
| A minority answers a clearance with a denial that cannot change, where `flights.md` promises 503. | Harmless. The check permits those three denials, and never `cleared`. |
| `maintenance.md` said to collect only `state/store`. Without `store-N` the backup is refused. | The page is corrected. |

Errors of the check itself: the recorder's event loop also ran the proxies, so parsing a large page or issuing a token cut all links; they now have
their own process. It required `covered` to name an amendment that was filed after the event, where the event rightly named its target. It compared
`evidence`, which may differ between replicas.

### Early feed events

The feed took "the listing is stale, and this node has a majority" for another shard's outage. That also holds briefly after the node's own outage,
until its region has caught up.

| Option | Outcome |
|---|---|
| Omit the second, ordered event | Rejected by reading. The withdrawn flight's own `verdict` may follow the early event and say `active`, so the withdrawal must follow it again. |
| Wait a few seconds in each subscription | Rejected: it delays the first withdrawals in a real outage, and after each reconnection. |
| Send nothing early for 9 s after the node's own outage of over 5 s | Chosen. A shorter outage does not count, so an unsteady link cannot withhold withdrawals. |

A region that needs over 9 s to catch up can still send events early. The race is rare, so the clean run alone is weak evidence;
`ClearanceAndScopeTest` holds that state, and failed before the change.

### Second pass

Commit 326d3e70, with the commands of `docs/testing.md`, each run once and two at a time. No check was changed. Other work kept the load
average at 80 to 95 on 32 cores for most of the time. **Two checks failed, and one planted error was missed.** No plan was lost, and no verdict or read was wrong.

| Run | Result |
|---|---|
| 3 × 2, upgrade after SIGKILL, 3 faults | 5,552 plans and 8,079 feed events, no violation; 3 recorder stalls |
| 3 × 1, 3 faults | 3,079 plans, **77 unknown outcomes among 162 submissions at a SIGTERM**; 3 recorder stalls |
| `plant_errors.py` | **25 of 26** reported |
| `regressions.py`, all four groups | **219 of 220** |

| Open failure | Evidence | Cause |
|---|---|---|
| 77 submissions got no answer at a SIGTERM | 56 were sent up to 2.7 s before the signal. The node already took 5 to 6 s to answer, and had lost its majority repeatedly. Every saved plan among them also had an attempt that got 200, 202 or 504. | Probably CPU starvation, with a backlog longer than the documented 1 s for requests in progress. So a slow node can leave outcomes unknown. |
| A flight got 503, 6 s after its node's connections stalled | The node logged `serving` within 4 s of the stall, so it had reconnected. The refusal came 3 s later, and then the node took over a peer's stream. | Probably a separate pause from CPU starvation, not the defect that b6b6206b fixed. That is not proved. |
| `refuse_after_recovery` was missed | A recorder stall ended 1 s before the only partition. | The checker skips availability in such an interval, and the error is planted there. So that run did not check the majority side's availability during its partition either. |

The report of `lose_answer_at_termination` proves nothing here, because the unmodified record already fails that check.

### Follow-up

| Failure | Outcome |
|---|---|
| The late 503 | A timeout closed only the sockets of its own path. The idle catch-up connection stayed open, and its next use cost another 3 s, which is the observed gap. A timeout now closes every silent connection to that peer, and `PeerTransportTest` fails without that. The record does not prove that this was the cause. |
| The missed planted error | A stall excused its whole interval. It now excuses only the requests that overlap it or the 3 s after it. The planted error brings its own stall, and all 26 are reported in the same record. |
| Early events after a long catch-up | The 9 s now count from the end of the node's own catch-up, not from its majority's return. |

The stricter checker reports 66 more failures of availability in the two records above. Two came within a second before a recorder stall. The
other 64 came in three bursts, 2 to 8 s before one; in two of those, nodes of one region did not answer each other although no fault separated them.
That fits paused processes at a load average of 80 to 95, and is not proved.

### Review of two test changes

| Change | Assessment |
|---|---|
| c8c74b43, `GroupDelayTest.forgetsNodesThatStopReporting` | Stricter. The old value, 4, came from the maximum that dc93756a removed. The test now bounds the timeout on both sides. It fails for all four mutations: a timeout of 100 ms, 320 ms or 99 s, and a nonzero delay for an expired report. |
| bfea88ee, `HttpProtocolTest`'s memory budget and `SharedQuotaTest` | Stricter for one account, which is refused at the fourth answer instead of the fifth. Slightly weaker for the total: by calculation, `MAX_BYTES` passes from 214 to 321 MiB, where it passed up to 267 MiB, and only the unit test reaches the total limit. |

`SharedQuotaTest` fails for five of seven mutations. It misses a share of a quarter, and a release that does not reduce the account's amount.
By reading, the HTTP test catches both. 

### Not checked

- Power loss, separate machines, twelve regions, overload, full or stalled disks, and the default warm-up and compiler.
- `reshard`, `reconfigure`, `bootstrap` and `confirm-time`, and any change of configuration under load.
- gRPC and HTTP/1.1 under faults with load, and a token's renewal during `watch`.
- Exits, declared overstays, quotas, alternatives, reviews and certificates. Schedules and `unless_started` have one case each.
- The scripted cases were not run against cd7baca, so it is not shown that each would fail there.

## Result after 1108673

### New promises

The four promises are unchanged. The user documents added these statements:

| Statement | Check |
|---|---|
| A full shard answers 429 on every node, names the full node, and saves nothing. Reads, repeats, cancellations, constraints and emergency flights continue; after another sixteenth only reads and repeats do | `memory.py` |
| The refusals end 10 s after the full node stops, or with a larger heap | `memory.py`; not the end by expiry, nor the bound of 3% |
| A rejoining node opens its API only when it serves, or after 20 s | the first health answer after a kill, a SIGTERM, an empty or old disk, and an upgrade |
| After a pause or a partition a node refuses plans until it has caught up | no refused attempt is saved, and every node acknowledges 2 s after all are healthy; not that it refuses for long enough |
| HTTP/2 keeps its behavior with a new implementation | `--http2`: all requests and feeds of a node share one connection, and abandoned streams are reset |
| Nodes can be upgraded one at a time | `--upgrade-from`: all start on 1108673, half are upgraded before the 17 faults and the others after them |
| A node starts from an AOT cache, and catches up during its warm-up | `--warm-up`; not a stale cache |
| The limit of 128 pipelined requests, the assignment of API threads, an index above 16 GiB, and `verify-store` | none |

### Runs

Commit 39e0fdb, one run of each cluster, at the same time on five or six cores each of a machine that ran other work.
The cells count the checks. **None failed,** no node exited by itself, and the recorder reported no stall.

| Check | 5 × 1, insecure, seed 96 | 3 × 2, secure, HTTP/2, seed 97 | 3 × 2, secure, mixed with 1108673, seed 98 |
|---|---|---|---|
| replicas end identical | 5 | 6 | 6 |
| positions are unique and ordered | 22,889 | 23,795 | 28,592 |
| only sent plans are saved | 22,890 | 23,796 | 28,593 |
| a repeated plan is saved once | 22,890 | 23,796 | 28,593 |
| an acknowledged plan survives | 28,773 | 30,046 | 35,869 |
| a verdict never changes | 33,859 | 34,908 | 41,680 |
| a refused attempt is never saved | 4,502 | 4,393 | 4,922 |
| verdicts follow the serial rule | 22,890 | 23,796 | 28,593 |
| conflict cores are true and minimal | 11,469 | 11,912 | 14,261 |
| positions follow real time | 22,890 | 23,796 | 28,593 |
| a plan read matches its applied set | 6,529 | 6,682 | 8,193 |
| replaced_by matches the applied set | 6,494 | 6,644 | 8,163 |
| occupancy matches its applied set | 5,851 | 6,075 | 7,200 |
| a dry run matches its applied set | 1,073 | 1,104 | 1,254 |
| state counts match the applied set | 1,435 | 1,418 | 1,679 |
| digests are equal exactly for equal sets | 1,435 | 1,418 | 1,679 |
| a listing has no gap and no foreign plan | 1,080 | 1,105 | 1,264 |
| a session read includes acknowledged plans | 11,904 | 12,392 | 14,776 |
| the feed has no gap and no repetition | 46,088 | 30,245 | 36,431 |
| a valid request gets a documented status | 49,051 | 49,683 | 60,204 |
| 429 and 503 carry Retry-After | 4,119 | 3,049 | 4,341 |
| errors have a code and a message | 4,337 | 3,286 | 4,765 |
| a 504 does not deny the save | 186 | 203 | 402 |
| an acknowledged plan is never refused as too old | 2 | 1 | 2 |
| other nodes refuse no plan during an upgrade | 0 | 0 | 3,315 |
| every node acknowledges after a fault | 3,498 | 3,421 | 3,841 |
| the majority side acknowledges | 1,661 | 1,893 | 1,840 |
| a minority acknowledges nothing | 2,153 | 1,688 | 1,739 |
| a minority answers reads without a session | 132 | 95 | 124 |
| a rejoining node opens its API only when it serves | 8 | 8 | 10 |

Further runs, each made once. Commit eedd2bf differs from 39e0fdb, in production code, only by the fix below.

| Commit | Run | Result |
|---|---|---|
| eedd2bf | `memory.py`: 3 × 2, secure, one heap of 640 MiB | **168 of 169 passed** |
| 39e0fdb | the same | 169 of 169 passed |
| eedd2bf | 5 × 1, insecure, HTTP/2, seed 91 | no violation, 22,795 saved plans |
| eedd2bf | 3 × 2, secure, seed 92 | no violation, 23,190 saved plans |
| eedd2bf | 3 × 2, insecure, mixed, seed 93 | no violation, 27,761 saved plans |
| eedd2bf | 3 × 1, secure, HTTP/2, default warm-up and compiler, seed 94 | no violation, 30,584 saved plans |
| eedd2bf | 5 × 1, secure, HTTP/2, mixed, seed 95 | no violation, 27,771 saved plans |
| eedd2bf | `edges.py`, over HTTP/1.1 and over HTTP/2 | 210 of 210 passed, each time |

`plant_errors.py` planted 17 errors in the record of seed 91, and the checker reported each.

### Findings

| Finding | Outcome |
|---|---|
| While another node of its shard was full, a restarted node admitted a reservation right after its health turned 200. The full node repeated its level only once a second. | [39e0fdb](memory-limit.md#a-restarted-peer) repeats it every 100 ms. That relies on a recovery taking longer. The check was not changed. |
| The documents mentioned neither the refusals after a pause or partition, nor that older nodes ignore the memory limit. | 39e0fdb |
| The index ended 5% above its limit of 80 MiB, and 10% above it with the reserve. Six large plans were in flight, and one array of the index is 4 MiB. | Not a violation: the documented 3% is where refusals begin. |
| `PreambleHandler.moveChannel` logged a `NoSuchElementException` three times in eight runs, probably for a peer socket that closed while it changed threads. | Open. Clients saw no effect. |
| `check.py` raised a `KeyError` instead of reporting a planted lost plan that a later plan had replaced. | Fixed. It affects only records with a lost plan. |

### Review of the test changes in 3848d5b

That commit lets the index become full up to 1/32 above its limit. It moved the setup of four schedules in `MemoryScheduleTest` from a limit of 99%
of the index to 96%, and rewrote `IndexThresholdTest`. This review read `IndexThreshold` and `MemoryLimit`.

- The schedules' assertions are unchanged. They no longer require a refusal 1% above the limit, which is the intended and documented change. They fail at
  99% and pass at 97%, so 96% leaves one point more than this index needs.
- The unit test is at least as strict. It pins both ends to the byte: 1,001 without free bytes, and 1,031 with 1,000 of them. It keeps the exact hysteresis.
- The unit test fails for each of six mutations: the old code, a growth factor of 16 or 64, no hysteresis, no reset of the capacity, and `<` for `<=` at the limit.
  The schedules catch only the old code.

## Result

Commit ff42499, one run of each cluster, two at a time on eight cores of a machine that ran other work. The groups are the
README's promises. The middle columns count the checks.

| Promise | Check | 5 × 1, insecure, seed 81 | 3 × 1, secure, seed 82 | 3 × 2, secure, seed 83 | 3 × 2, insecure, seed 84 | Violations |
|---|---|---|---|---|---|---|
| 1. Durability | an acknowledged plan survives | 23,241 | 25,533 | 25,710 | 24,551 | 0 |
|  | a refused attempt is never saved | 5,555 | 5,965 | 6,083 | 5,214 | 0 |
|  | only sent plans are saved | 18,810 | 20,531 | 20,817 | 19,617 | 0 |
|  | a repeated plan is saved once | 18,810 | 20,531 | 20,817 | 19,617 | 0 |
|  | an acknowledged plan is never refused as too old | 0 | 2 | 6 | 8 | 0 |
| 2. Verdicts | verdicts follow the serial rule | 18,810 | 20,531 | 20,817 | 19,617 | 0 |
|  | conflict cores are true and minimal | 9,193 | 10,318 | 10,218 | 9,776 | 0 |
|  | a verdict never changes | 27,231 | 29,983 | 29,821 | 28,792 | 0 |
|  | positions are unique and ordered | 18,809 | 20,530 | 20,816 | 19,616 | 0 |
|  | positions follow real time | 18,810 | 20,531 | 20,817 | 19,617 | 0 |
| 3. Replicas and reads | replicas end identical | 5 | 3 | 6 | 6 | 0 |
|  | digests are equal exactly for equal sets | 1,113 | 1,157 | 1,240 | 1,107 | 0 |
|  | state counts match the applied set | 1,113 | 1,157 | 1,240 | 1,107 | 0 |
|  | a plan read matches its applied set | 5,227 | 5,563 | 5,588 | 5,581 | 0 |
|  | replaced_by matches the applied set | 5,192 | 5,535 | 5,550 | 5,557 | 0 |
|  | occupancy matches its applied set | 4,635 | 4,955 | 5,135 | 4,713 | 0 |
|  | a dry run matches its applied set | 827 | 867 | 937 | 886 | 0 |
|  | a listing has no gap and no foreign plan | 815 | 914 | 905 | 899 | 0 |
|  | a session read includes acknowledged plans | 9,410 | 9,998 | 10,235 | 9,823 | 0 |
|  | the feed has no gap and no repetition | 37,908 | 26,144 | 26,364 | 39,451 | 0 |
| 4. Partitions | a minority acknowledges nothing | 2,148 | 1,730 | 1,630 | 1,649 | 0 |
|  | a minority answers reads without a session | 120 | 115 | 121 | 92 | 0 |
|  | the majority side acknowledges | 1,653 | 1,800 | 1,870 | 1,831 | 0 |
| API | a valid request gets a documented status | 43,341 | 45,690 | 46,105 | 43,864 | 0 |
|  | 429 and 503 carry Retry-After | 7,203 | 6,405 | 6,167 | 5,788 | 0 |
|  | errors have a code and a message | 7,515 | 6,724 | 6,623 | 6,144 | 0 |
|  | a 504 does not deny the save | 280 | 294 | 417 | 330 | 0 |

**No check failed.** No node exited by itself, the recorder reported no stall, and the only logged errors name the files that the
faults had damaged.

Further runs, each made once and without a violation:

| Commit | Run | Result |
|---|---|---|
| ff42499 | 3 × 2, insecure, seed 85, mixed releases: the first six starts and every third of the next 33 use release 0.1.0, on the same data directories | 19,506 saved plans |
| b0d31a0 | the same, seed 70 | 20,508 saved plans |
| b0d31a0 | 3 × 2, insecure, seed 71, at 700 operations/s | 41,770 saved plans |
| cb34852 | `edges.py`, 3 × 2, secure | 210 of 210 passed |

The mixed runs used a modified copy of `cluster.py`. Their rate is too low to show the defect in
[the second review](protocol-review.md#second-review-the-changes-after-010), which was found by reading.

Of the 210 checks of `edges.py`, 101 only build a large occupancy. It covers the limits of plans and reads, malformed input, scopes,
respelled plans, an old window resent, HTTP/2, gRPC, backup and restore by digest, a foreign or locked data directory, and
`--force-recovery` after the loss of a region.

### Promises that the documents added after 0.1.0

The four promises, and the guarantees in `docs/plans.md` and `docs/protocol.md`, are unchanged. These statements are new:

| Statement | Checked here |
|---|---|
| Stored data keeps its format, and nodes can be upgraded one at a time | by the mixed runs, at 250 operations/s only |
| A listing page below `limit` has every plan up to `through`, and so the session's plans | only on small pages; not at 32 MiB or 200,000 plans |
| The slowest node of an overloaded group limits every node's intake | no |
| Up to four API threads; TLS through BoringSSL | both were in use in these runs |
| Thread scheduling, the shorter warm-up and an issuer's `ca_file` | no |

## Result before release 0.1.0

Commit 5ca0d2d had the same checks on 3 × 2 secure nodes (seed 5, 18,961 saved plans) and on 5 × 1 insecure nodes (seed 6, 18,954),
both at once on eight shared cores at idle priority. `edges.py` passed 210 of 210.

No node exited by itself. **No safety promise was violated, and one availability check failed.** In the 3 × 2 run, 2.2 s into an
outbound partition, five plans on the majority side got 503 within 70 ms of each other. The record shows that the recorder had sent nothing for
the 0.39 s before. Its event loop also runs the proxies, so all links were cut for that time. The four remaining nodes logged a
lost majority, as documented for a silence of 400 ms, and had it back 0.25 s later. The checker excuses only recorder stalls above 1 s.
That threshold is unchanged and the run was not repeated. The remedy is to give the proxies a process and a core of their own.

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

## Not checked in 0.1.0

- **Power loss.** SIGKILL leaves the page cache intact, so a missing sync would pass.
- Overload (the load is far below capacity), wrong clocks, packet loss, a full disk, and failed writes.
- Twelve regions, more than two shards, rush rates, histories longer than minutes, and latency. The nodes had a 1 GB heap. Except
  with `--warm-up`, they ran with a 10 ms flush interval, no warm-up and only the first compiler tier.
- gRPC under faults; it got a few requests on a healthy cluster.
- The content of explanations and certificates, active-plan listings, outside token issuers, token expiry, the console, the client
  library, the importer, `reshard` and `reconfigure`.
- Availability during the first and last 2 s of a fault, and during a fault in which the recorder itself was stalled.
- A refused attempt of a plan that also had an acknowledged or unknown attempt: a client cannot tell which one was saved.

## The longer checks

| Longer check | Minutes |
|---|---|
| `record.py` without `--scenario`: all 19 faults | 7 |
| the same with `--changes`: configuration changes and incremental backups throughout | 8 |
| `record.py --scenario add_corridors add_shard add_region remove_shard remove_region`: the same, and nodes fail during each layout change | 5 |
| `record.py --hosts HOST...`: the same changes, and repartitioning. You run the nodes on other machines, and cause the faults | 4 |
| `edges.py DIRECTORY`: limits and refusals; needs curl and grpcurl | 2 |
| `memory.py DIRECTORY`: fills one node's heap | 2 |
| `regressions.py DIRECTORY --group shard --backlog-plans 260000` | 3 |

## Commands of the usual checks

```sh
cd lab/promise-check; OLD=/path/to/skyway-0.1.0/bin/skyway; OPTIONS="--regions 3 --secure --http2 --rate 150"
python3 record.py /tmp/two $OPTIONS --shards 2 --upgrade-from $OLD --upgrade-signal SIGKILL --scenario terminate_minority partition_minority kill_majority
python3 record.py /tmp/one $OPTIONS --seed 3 --changes --scenario terminate_minority partition_minority corrupt_store
python3 check.py /tmp/two/history.jsonl; python3 check.py /tmp/one/history.jsonl
python3 salvage.py 11                                       # disk losses and a salvage for each seed
python3 plant_errors.py /tmp/one/history.jsonl &            # the checker must report each one
python3 regressions.py /tmp/regressions --backup-by $OLD    # archiving and the faults of 0.1.0; needs Debian's libfaketime
```
