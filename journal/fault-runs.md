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

## A planted bug that escaped

After a change to when frames are sent, 200 seeds no longer found `EARLY_COMMIT` as a lost plan. The test had been lucky: that needs a crash within
one flush of the early answer, and happened in 9 of 1,000 seeds before the change and 4 after. Instead of adding seeds, the simulator now checks the promise itself:
at each acknowledgement, a majority of the regions must have synced a record with the plan's id.

## The last checks of release 0.2.0

All 17 audit runs were repeated at 326d3e7, and passed. Of 134,160 new simulator seeds at that commit, 140 failed.

- **139 were the checker's error.** Since the simulator shares `HistoryVerifier`, it required a plan to lie above the session of its earliest
  submission. But the lowest attempt counts, so any copy that is sent before the first verdict can set the position. The check now takes the lowest session
  among those copies. A first correction, which ended at the first acknowledgement, left 16 seeds failing. An independent review confirmed the change, and all 139 pass with it.
- **Seed 13240480 still fails** with `WRONG_VALIDATION`: a flight that was saved or not yet expired got 400, "has wholly ended". The cause is not
  established. One candidate is `SubmissionChecker`, which extends an amendment's deadline by its targets only within 30 s of that deadline, so a step of the clocks can pass it.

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
