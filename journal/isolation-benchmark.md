# Measuring isolation

## Problem

Loops of heavy requests from one token took a region out of service. That was found with throwaway scripts, so no fix could be compared with it.

## Decisions

| decision | reason |
|---|---|
| One cluster and one unbroken rush, cut into phases by intended send time | A cluster for each loop would take six starts, and differences between JVMs would count as the loop's effect |
| The reference is the lower median of the quiet phases' p99 | A loop's backlog may reach the next quiet phase, and would raise a pooled reference |
| The offender first saves 10,000 flights and a million occupied triples | With indexes, an operator without plans has nothing heavy to read |
| The offender's HTTP client has two threads | It shares the machine with the nodes, and 1,000 handshakes would otherwise take every core |

## What failed

- In the first run, on an overloaded machine, most quiet phases had an infinite p99, and two loops were reported as "-100%, met". Such a reference now fails every loop.
- The flood saved 33,716 plans of 10,000 triples in 8 s (2 regions, 500/s). Their verification was stopped after 3 minutes, at 8 GB. Runs with the plan loops are
  therefore not verified.

## The first fault that it found

With 2 regions at 500/s, on a busy machine, `scattered-plans` got 569 plans accepted in 8 s, and the others' p99 rose from 80 to between 420 and 1,000 ms.
The code showed two causes:

| cause | change |
|---|---|
| A large body is parsed on another thread. Until then it was charged 45 of its cost of about 600, so 13 times too many started | A body above 32 KiB is charged as if each cell were a bucket, and refunded once it is parsed |
| The operator rate grew until a thread was 55 to 70% busy. That suits plans of 8 µs, but others queue behind plans of 5 ms | The cost above 100 also comes from a second bucket, with a fixed rate of 2,000 a second |

A lower utilization limit was not tried: it would also slow a legitimate burst of ordinary plans. With both changes the same run accepted 31 such plans, on a
machine that was too loaded to give a latency. `AdmissionPolicyTest` holds 40 to 70 in 12 simulated seconds. The changes were not measured separately.
Plans below a cost of 100, such as those of `large-plans`, still take all spare capacity.

## Feed replays outlived their clients

With twelve nodes, feed replays raised the others' p99 by 74 to 89%, and the two plan loops after them by 35 to 50%. Three nodes on a shared machine met every target, but
their profiles showed that the target node was still replaying 38 s after the 1,000 clients had left, through both later loops. Its young pauses were 12 to 23 ms, and twice as frequent; a peer's were about 6.

| cause | change |
|---|---|
| Each subscriber had queued a page, and the operator's share allowed about 25 a second. Nothing removed a closed subscriber's page | An operator's replays take turns, and a closed one is skipped |
| An HTTP/1.1 client that leaves looks like one that only closed its output, until a write fails. A waiting replay wrote nothing | It sends its progress event every second |
| Probably nepotism: a future that has waited for seconds is tenured, and even once dead keeps its young value alive | The long wait ends in a future without a value |

The changes were not measured apart. With three nodes, the replays then ended within 4 s, and the node's pauses were 5 to 11 ms. That run missed the target for feeds (+13% and +8%, on a floor of
about 50 ms), and collapsed in its last loop while other work took the machine's CPU. Twelve nodes on a quiet machine met all three targets, in one unchecked run.
Other parts of the node had changed too, including admission and the collector's options.

| the others' p99 | on that node | elsewhere |
|---|---|---|
| large plans | +0.6% | +0.4% |
| scattered plans | +1.9% | +1.5% |
| feed replays | +6.7% | +3.0% |

## Store lookups on deciding threads

A lookup of a target, a core member or a resent plan read the store on the partition's thread. Recent plans are in the page cache, and their lookups took 1 to 4% of those threads.

| option | assessment |
|---|---|
| Answer all of them on the reader thread | Two more wake-ups for every amendment and exclusion, and a wait behind other operators' pages |
| **Let the reader thread load a cold plan first, and then run the unchanged lookup** | No answer can change. A plan is cold if it is older than 10 minutes, or has no row in memory |

This was not measured on a cold disk. The engine still reads the store itself when it decides a plan whose target has left memory, and the reader loads nothing while an attempt is deferred.
