# Black-box fault runs on twelve regions

These runs used the outside checker and the emulated network, at `57e7573` unless stated. Several shared one saturated
machine, so they test safety, not latency. [failure-latency.md](failure-latency.md) has the timed runs of each scenario.

| workload | scenario | result |
|---|---|---|
| conflicts, 2,000/s | none | pass; p50 81 ms, p99 104 ms, no refusal |
| conflicts, 2,000/s | all restarted | pass; 18% of plans got no verdict before their clients gave up |
| rush, 2,000/s, `5ca0d2d` | all restarted, with a 10 s warm-up | pass; 48% of plans got no verdict before their clients gave up |
| rush, 10,000/s | one killed; five killed; two paused | pass |
| rush, 10,000/s, 20 s | random, seeds 1 to 14 | pass |
| long routes, 1,000/s, 4 shards, `5ca0d2d` | five regions killed | pass; the other regions' clients had no refusal, p99.9 896 ms |
| rush, 2,000/s, 4 shards, `9141ac0` | none | pass; p99 753 ms, because 48 nodes saturated 28 cores |

Running two clusters at once with a shortened warm-up was a mistake. The half-compiled nodes were overloaded, with medians
of seconds. Six of the random seeds (2, 5, 8, 9, 13 and 14) then injected no fault at all, probably because the checker counts a
region that fails its health probe as already affected. Only eight seeds tested anything beyond overload.

A restart of all nodes is slow for clients because each node warms up before it serves. A node that finds no majority
could skip that, at the price of meeting the resent plans cold. It has not been tried.

## Second series

| commit | workload | scenarios | result |
|---|---|---|---|
| `9753194` | rush, 10,000/s, 30 s, alone on the machine | one killed, five killed, pause, partition, one-way partition | pass; latencies in [operations.md](../docs/operations.md) |
| `9753194` | the same, two clusters at once | none, empty disk, old disk, all restarted; random seeds 201, 202, 211, 212 | pass, but overloaded, with refusals in healthy regions. Seed 211 injected no fault |
| `1c45001` | the same, alone but for the previous run's check; first warm-up limited to 25 s | random, seeds 201 to 220, with 4 to 9 faults each | pass; no refusal for unaffected clients. Seed 209 left no region unaffected |
| `ff42499` | rush and long routes, 3,000/s, 25 s, 4 shards | none, five killed, partition, old disk, random seed 301 | all ten pass; p99 0.5 to 3 s |
| `ff42499` | rush, 10,000/s, 30 s | five killed, twice | pass, no refusal for unaffected clients. At `9753194`, before the inversion was fixed, they had 13 refusals, p99.9 518 ms and a maximum of 560 ms |
| `d2b5f02` | rush, 20,000/s | all restarted | pass; 0.3% of plans got no verdict |
| `ccba23b` | rush, 40,000/s, 25 s | five killed | pass; unaffected clients had no refusal, p99.9 440 ms, maximum 499 ms |

Running two clusters at once was the same mistake again, but it exposed a [priority inversion](thread-placement.md). The sharded runs used only
the fast compiler and no warm-up, because 48 optimizing compilers need minutes on this machine. They kept 21 to 25 cores busy, and test safety only.

The rolling restart test failed once while those 48 nodes, at a higher priority, shared its CPUs: its three nodes lost their majority.

## Third series: release 0.2.0 as deployed

Each run had TLS, tokens, HTTP/2 and an unprivileged user, unless stated. The nodes used only the fast compiler and no warm-up, on a
32-core machine with a load average of 40 to 170. All 21 runs passed. *Decided* is the share of all plans whose client got a verdict.

| commit and load | workload | scenario and decided share |
|---|---|---|
| `866170f2`, 2,000/s, 25 s, two clusters at once | rush | one-way partition 99.7%; stutter 100.0%; busy CPU 99.9%; rolling restart 99.8%; random seed 402 with 2 shards 99.4% |
| | conflicts | five killed 95.5%; partition 99.6%; three stuttering 100.0%; random seed 401 99.5% |
| | dense conflicts | none 100.0%; one killed 100.0%; old disk 99.8%; pause 99.6% |
| | incident | empty disk 100.0%; loss 100.0%; all restarted 27.4%; random seed 403, insecure, 99.9% |
| `c54234d0`, 800/s, 62 s, one cluster | conflicts | random seed 401 99.9%: 3 empty disks, an old disk, a kill, 4 pauses and 2 partitions |
| | incident | all restarted 98.7% |
| | rush | rolling restart of 4 regions 100.0% |
| `c54234d0`, 400/s, 60 s | rush | random seed 402 with 2 shards 100.0%: 2 old disks and a pause |

Four runs of the first group tested little, so the second group repeats them. On overloaded nodes, seed 401 injected one pause and seed 402
nothing. The rolling restart reached one region, and the restarted cluster returned only after the load.

## Fourth series: release 0.4.0 as deployed

All 38 runs used `audit run --secure --user nobody` and passed. None was repeated. Latencies are `verdict_all` in ms.

Twelve regions ran the rush at `e2477140f`, alone on 32 cores (AMD EPYC), with `-Xmx7g`. `slow-node`, `partition` and `loss` limited the warm-up to 40 s.

| scenario | load | decided | p50, p99 | unfaulted p50, p99 | last unhealthy second | stolen cores |
|---|---|---|---|---|---|---|
| `random`, seed 503 | 40,000/s, 25 s | 99.64% | 1,596, 17,773 | 1,099, 16,373 | 24 | 3.27 |
| `restart-all` | 40,000/s, 25 s | 73.94% | 18,602, infinite | | 24 | 0.41 |
| `slow-node` | 20,000/s, 20 s | all but 3 plans | 86, 1,797 | 84, 104 | none | 0.00 |
| `empty-disk` | 20,000/s, 20 s | 100% | 86, 221 | 88, 205 | 19 | 0.01 |
| `partition` | 20,000/s, 20 s | 99.86% | 84, 522 | 80, 137 | 17 | 0.02 |
| `loss` | 20,000/s, 20 s | 100% | 80, 94 | | none | 0.01 |

- **`random` tests safety under overload, and misses the availability target.** Its p99 was 1.3 s before the first fault, on a host that withheld CPU.
  Only two faults were injected: an empty disk, and a restart of four regions. There were 1.18 million refusals. Of 3,351 undecided plans, the tool abandoned 1,877
  on purpose, and 1,914 belonged to unfaulted regions. Whether the cluster sustains this scenario without stolen time is not established.
- After `restart-all`, there was no verdict for 21 s, and then at most 26,000 a second. The generator fell up to 7 s behind.
- The undecided plans of `slow-node` and `partition` are those abandoned on purpose. At 20,000/s, unfaulted regions had no refusal.
- After `slow-node` ended at second 7, p99 stayed near 122 ms until second 18, against 92 ms before the fault. The cause was not traced.

Three regions shared three cores of a busy machine, with a warm-up of 5 s, so these runs test safety only. Scenarios kept those of their regions that exist.
`kill-five` killed two of three, and the bandwidth limits were scaled to 3%. The table gives the decided share where it is below 99.8%.

| commit | shards and load | scenarios (workload) |
|---|---|---|
| `cd0ea4da8` | 1, 300/s, 30 s | `empty-disk`, `one-way-partition`, `loss-high` (conflicts); `old-disk`, `pause`, `loss-burst` (mixed); `slow-node`, `saturated-links` (rush); `restart-all` 68.3%, two killed 61.5% (incident) |
| | 1, 200/s, 30 s | `partition`, `reorder` (dense conflicts) |
| | 1, 200/s, 60 s | `random` seed 501, `rolling-restart` (conflicts) |
| | 2, 150/s, 40 s | `random` seed 502, `kill-one`, `stutter-three`, `old-disk` (long routes) |
| `4e58d453e` | 1, 300/s, 30 s | `narrow-links`, `loss` (rush); `stutter` (conflicts); `busy-cpu` (incident); `none` (mixed) |
| | 1, 200/s, 30 s | `old-disk` (dense conflicts) |
| | 1, 200/s, 60 s | `random` seeds 504 and 506 (conflicts) |
| | 2, 200/s, 60 s | `random` seed 505 (conflicts) |
| | 2, 150/s, 40 s | `loss-low`, `empty-disk`, `partition`, `slow-node`, `restart-all` 39.8% (long routes) |

A rehearsal of the commands (`random`, 8 s, no fault injected, passed) is not counted. It shared the cores with seed 501.

Nodes of every two-shard run, and of the twelve-region `empty-disk`, logged an error from Netty: "Failed to submit a listener notification task.
Event loop shut down?". In all 61 entries of the three-region runs, `LayoutQuery.connectSocket` used an event loop that had terminated. It broke no promise. It now runs on that loop, and fails once the loop stops (`PeerListenerTest`).

## Fifth series: every scenario, twice

All 22 scenarios ran as deployed at 603c0b44d (seeds 601 to 622) and at af41030dd (701 to 722), after the last change of the protocol. All 44 runs passed, and none was repeated.
Three regions and the generator shared two cores of a busy machine with other work, at 200 operations/s for 25 to 90 s. The warm-up was limited to 10 s and 7 s, so the nodes were
cold, and the latencies show little. Stolen time was under 0.1 cores. 5% of the plans went to two regions, and 5% were followed by session reads.

Each fault struck one region, except that `kill-five` and `stutter-three` struck two of the three, and `restart-all`, `rolling-restart` and the link faults touched all. Bandwidth limits were scaled to 3%.
Cells give `verdict_all` and its counts for the whole load, for the first commit and the second. The tool abandons 1% of the plans after one refusal, on purpose.

| scenario | workload | plans | undecided (abandoned) | refusals | p99 | unfaulted p99 |
|---|---|---|---|---|---|---|
| `random` | conflicts | 11,875; 17,821 | 3 (3); 3 (3) | 260; 153 | 5,883; 1,627 | 6,141 |
| `empty-disk` | conflicts | 5,920; 13,843 | 0; 0 | 0; 0 | 207; 527 | 160; 577 |
| `old-disk` | mixed | 5,712; 13,332 | 0; 0 | 0; 0 | 672; 278 | 519; 192 |
| `restart-all` | incident | 11,202; 16,816 | 5,794 (0); 3,556 (1) | 2,454; 1,152 | infinite; infinite |  |
| `kill-one` | rush | 5,634; 13,066 | 0; 0 | 0; 0 | 467; 356 | 316; 137 |
| `kill-five` | rush | 5,616; 16,850 | 3,927 (8); 7,609 (30) | 18,589; 41,794 | infinite; infinite | infinite; infinite |
| `partition` | dense-conflicts | 5,752; 4,768 | 4 (4); 0 | 629; 538 | 390; 358 | 344; 309 |
| `one-way-partition` | conflicts | 5,932; 4,943 | 5 (5); 7 (7) | 835; 685 | 650; 709 | 584; 253 |
| `pause` | mixed | 5,708; 4,739 | 2 (2); 5 (5) | 295; 353 | 8,616; 7,319 | 369; 183 |
| `slow-node` | rush | 5,650; 4,687 | 0; 0 | 0; 24 | 2,235; 4,519 | 140; 288 |
| `rolling-restart` | conflicts | 11,874; 17,813 | 0; 0 | 3; 0 | 254; 366 |  |
| `saturated-links` | rush | 5,630; 4,706 | 0; 0 | 1; 0 | 5,087; 922 |  |
| `none` | rush | 5,628; 4,699 | 0; 0 | 0; 0 | 334; 336 | 334; 336 |
| `loss` | rush | 5,621; 4,687 | 0; 0 | 0; 0 | 315; 371 |  |
| `loss-high` | conflicts | 5,933; 4,960 | 0; 0 | 0; 0 | 394; 286 |  |
| `loss-burst` | mixed | 5,722; 4,750 | 0; 0 | 0; 0 | 475; 439 |  |
| `stutter` | conflicts | 5,938; 4,953 | 0; 0 | 0; 0 | 238; 191 | 250; 181 |
| `stutter-three` | long-routes | 6,000; 5,000 | 0; 0 | 0; 0 | 946; 741 | 1,163; 875 |
| `reorder` | dense-conflicts | 5,746; 4,764 | 0; 0 | 0; 0 | 3,754; 339 |  |
| `narrow-links` | rush | 5,590; 4,676 | 0; 0 | 0; 0 | 6,085; 201 |  |
| `loss-low` | long-routes | 6,000; 5,000 | 0; 0 | 0; 0 | 5,063; 381 |  |
| `busy-cpu` | incident | 5,597; 4,692 | 0; 0 | 0; 0 | 618; 1,088 |  |

- Wherever a majority remained, the only undecided plans were the abandoned ones. `restart-all` and `kill-five` left no majority until the JVMs had restarted, which took up to 42 s on these cores.
- The p99s of seconds in the first commit's `reorder`, `narrow-links` and `loss-low` did not recur, and were not traced. Other clusters used the same cores at times.
- In the first commit's short runs, a restarted node often served only after the load, so the second commit's restart scenarios last 70 or 90 s.
- 4a94597ff changed the API's event loops after this series, and no scenario here ran on it.
- The tool cannot check `large-plans`: a rehearsal gave the [known false alarm](large-plans.md#the-outside-checkers-false-alarm).

## A planted bug that escaped

After a change to when frames are sent, 200 seeds no longer found `EARLY_COMMIT` as a lost plan. The test had been lucky: that needs a crash within
one flush of the early answer, and happened in 9 of 1,000 seeds before the change and 4 after. Instead of adding seeds, the simulator now checks the promise itself:
at each acknowledgement, a majority of the regions must have synced a record with the plan's id.

## The last checks of release 0.2.0

All 17 audit runs were repeated at 326d3e7, and passed. Of 134,160 new simulator seeds at that commit, 140 failed.

- **139 were the checker's error.** Since the simulator shares `HistoryVerifier`, it required a plan to lie above the session of its earliest
  submission. But the lowest attempt counts, so any copy that is sent before the first verdict can set the position. The check now takes the lowest session
  among those copies. A first correction, which ended at the first acknowledgement, left 16 seeds failing. An independent review confirmed the change, and all 139 pass with it.
- **Seed 13240480 still fails** with `WRONG_VALIDATION`: a flight that was saved or not yet expired got 400, "has wholly ended". It was
  [traced later](bug-unreproduced-reports.md#the-seeds-of-k52) to one node's clock lag.

## The simulator's faults

A seed chooses 1 to 12 regions, up to 4 shards of
up to 4 partitions, and about half of these faults. Clients send every kind of plan and read into 12 cells of little capacity.

| fault | detail |
|---|---|
| crash or restart | of a node, a region or all; a random prefix of the unsynced log survives |
| lost data | an empty or old disk, log or store, on at most a minority |
| stall | of a process or one thread, for up to 12 s |
| network | two-way and one-way partitions, up to 20% loss, delays of up to 3 s, reordering and duplicates |
| clocks | errors of up to three weeks on a minority and a year on a majority; skips of up to 4 hours |
| layout changes, in a quarter of the seeds | other regions, shards and partitions, and more corridors; some race with their abandonment |

Half of the seeds add an outage with a fixed outcome, such as a lost majority of disks.

The `*ScheduleTest` classes script interleavings in which a simpler design is wrong, including published bugs of CockroachDB, etcd, Ratis, SOFAJRaft, Aeron, Accord and EPaxos.
