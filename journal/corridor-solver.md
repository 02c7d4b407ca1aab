# Corridor solver

**Problem.** A component of up to 24 corridors is solved on the executor thread, and a core needs one or two solver calls
for each candidate plan. A slow formula delays every plan of the shard, and a timeout is not allowed, because verdicts must
not depend on time.

**Options.** Median / maximum of 11 formulas over 24 corridors, in ms, JIT warm-up included. The machine (AMD EPYC) was
shared and busy, so only the large ratios mean anything.

| formulas | Sat4j default (resolution) | Sat4j cutting planes | Sat4j RoundingSat | bit-parallel search |
|---|---|---|---|---|
| 12 closed and 13 open | over 5,000 | 2.2 / 84 | 0.8 / 4.2 | 3.5 / 22 |
| pigeonhole, 4 by 6 | 7.1 / 18 | 0.8 / 1.9 | 1.2 / 2.6 | 0.5 / 0.9 |
| 64 clauses, about half of 8 to 16 | 15 / 48 | 37 / 224 | 128 / 252 | 0.8 / 4.2 |
| 11 times exactly 6 of 12 | 2.5 / 15 | 5.9 / 19 | 8.4 / 59 | 0.2 / 0.3 |
| 150 clauses, 1 of 3 | 1.8 / 4.4 | 2.3 / 9.8 | 2.3 / 3.2 | 0.6 / 1.1 |
| 500 clauses, 3 of 10 | 4.8 / 26 | 44 / 76 | 11 / 145 | 1.7 / 2.7 |

The first version (ff7edb2) used cutting planes alone. The guess was that 24 variables are easy for any solver that can
count. But no Sat4j configuration is fast on all rows: resolution cannot count, and cutting planes are slow on dense
formulas, where 64 calls for a core would take seconds.

**Choice.** After fixed corridors are substituted, a formula of at most 24 free corridors goes to an exhaustive search that
tests 64 assignments in each word. It visits at most 2^19 nodes whatever the formula; the counting row is near that bound.

**One deletion pass is not enough.** The corridor rule is not monotonic: removing a link can bring a component within the
limit and expose a contradiction, which makes a member that was already kept redundant. The canonical core repeats the pass
until it removes nothing (`repeatsDeletionPassAfterComponentSplits`).

## A bound for every setting

**Problem.** Above 24 corridors, formulas went to Sat4j without a bound. With `max_linked_corridors` at 40, one plan ("exactly 10 of 20"
on 20 random sets) stopped a shard, and again at every replay.

| option | result |
|---|---|
| quarantine at a fixed number of Sat4j conflicts | verdicts are no longer the contract's. Conflicts are also a poor measure: at 40 corridors 1,000 took 1.5 s and 2,000 took 6.6 s; at 1,000 corridors 100 took 5 s |
| accept at most 24 | chosen for new clusters and for every new plan |
| judge saved plans with 24 too | a node that replays a plan after the upgrade would disagree with one that had stored its verdict |

So a saved plan of rule version 1 keeps the cluster's old value, and is quarantined once conflicts times corridors reach 48,000. The first
guess, 5,000 conflicts, did not end in 3 minutes. A data directory that cd7baca could not get past served again after 7 s, with its
earlier verdict. One gap remains: nodes disagree if one of them had finished a longer search before the upgrade and another had not.

The contract fixes the total work of a plan: each slot of 30 days can have 42 hard components of its own. What can be bounded is one step. The
search now keeps its stack in fields, and the deletion pass owns a copy of its input, so both pause at any node, in dry runs too. Only a final formula gets
such a search. One that still depends on undecided plans gets about 10 µs, and then the plan waits. That avoids resuming a search whose input has changed.

## Cost by component

**Problem.** With thousands of new choice constraints a second, the cluster collapsed, and 60% of the samples were in the corridor check. Each plan read
its network's clauses and recomputed their components. The old `conflicts` profile hid that: its networks have 32 corridors, and its windows two slots.

**Choice.** Clauses are indexed by corridor and time. A walk from the plan's corridors carries a mask of 64 slots, so it finds the exact component of each
slot in one pass. A passing component is dropped before the plan waits or a core is searched. Clauses of a component are single words.

CPU time of the engine's thread, in µs for each plan, with seed 1 on a busy machine. Where both ran the same plans, the digests of all verdicts and cores are equal.

| profile, plans | before (e928cb8) | after (64121df) |
|---|---|---|
| `dense-conflicts`, 550,000 | 145, 127 | 16.0, 11.1 |
| `dense-conflicts`, 2.2 million | 137 | 13.9, 13.0 |
| `rush`, 550,000 | 11.5, 8.9 | 8.2, 9.5 |
| `rush`, 2.2 million | | 9.4, 8.3 |
| `bookings`, 550,000 before and 2.2 million after | 9.5, 11.5 | 10.1, 8.8 |
| `conflicts`, 550,000 | 8.3, 5.7 | 6.5, 7.9 |
| `incident`, 550,000 | 7.6, 6.1 | 10.1, 6.3 |

Allocation in `dense-conflicts` fell from 56 to 3 KB for each plan. The other profiles already cost what the rush does, so their code was left alone.

Each refinement was then removed by itself, in one run of 550,000 plans. The counted work is exact, but omits the setup of a search. The times are not.

| without | µs for each plan | counted corridor work, millions |
|---|---|---|
| nothing | 13.3 | 19.4 |
| the greedy assignment before a search | 14.9 | 19.3 |
| symmetry breaking among corridors that are in the same clauses | 20.2, which the count suggests is noise | 19.7 |
| dropping the components that pass | 14.1 | 19.4 |
| solving all slots of a block at once | 13.8 | 19.0 |

So the index, the walk and the packed clauses are nearly the whole gain; they were not measured apart. The guess that the refinements would show here was wrong.
They stay for shapes that this profile lacks: plans on many components, windows of weeks, and formulas that count. With symmetry breaking, "12 closed and 13
open" takes under 3,200 steps; it was near the bound of 2^19 nodes. Deleting ranges of plans makes a core among 20,000 plans nearly linear instead of quadratic.

**What remains.** The corridor check is 37% of `dense-conflicts`, which still costs 1.5 times the rush: 17% in the walk, mostly cache misses, 8% in
the guard, 5% reading reservations and 3% in cores. A short constraint that passes costs 6 µs. One that waits and is excluded costs 55, in two evaluations.
Prefetching the intervals of a clause's corridors left the walk at 17%. [dense-conflicts](dense-conflicts.md) continues from here.
A component with thousands of clauses in one slot still costs each plan on it time in proportion.

## An independent check

The serial rule, and so `skyway verify`, shared the engine's solver and core search, so a fault in either would have passed. The serial rule now has its own walk, solves with Sat4j
and deletes one plan at a time. Only the replay of a saved plan's component of over 24 corridors uses the same code in both.

## The tail latency of `dense-conflicts`

**Problem.** Twelve secure nodes on one 32-core machine at 40,000/s had a p50 of 90 ms, and a p99 of 240 to 490 ms in every second. The rush had 78 and 96.
The cause is not established, and no code was changed.

Four secure nodes (Los Angeles, Dallas, Chicago, Washington; highest floor 87 ms) each decide the same 40,000/s, but did not show that tail while cores were idle.
Each row is one run of 16 s at 9b9d6a33, with seed 7, on a shared machine. The answers were not checked. Cores are sums over the nodes.

| run | idle cores after 7 s | p99 of the first second, ms | p99 of each second after 7 s, ms | deciding cores after 7 s | C2's cores in the first 7 s | start, s |
|---|---|---|---|---|---|---|
| `rush` | 21 | 110 | 96 to 101 | 3.0 | 1.1 | 38 |
| `dense-conflicts` | 11 | 129 | 99 to 135 | 4.0 | 1.5 | 45 |
| with four deciding threads | 18 | 105 | 97 to 102 | 5.4 | 1.4 | 37 |
| with 40% of the warm-up's traffic in this profile's conflicts | 19 | 110 | 96 to 106 | 3.9 | 1.1 | 56 |

The last two rows had more idle cores than their baseline, so neither proves a gain. Four threads took a third more CPU. The changed warm-up left 58 of 64
deoptimizations on each node, and its effect on the rush was not measured, so it was not adopted.

| suspect | evidence against it |
|---|---|
| votes between partitions | With the default map of twelve regions, none of 611,581 plans touches two partitions. |
| one overloaded thread | With that map, the four engines took 2.1, 3.4, 2.3 and 2.4 s of CPU for 16 s of traffic, so the busier thread has 57%. In the rush it has 58%. |
| paused searches, and waits for lower plans | An engine in simulated time, with Seattle's delays and no CPU cost, had a p99 of 86 ms for admitted and for other plans, as in the rush. No millisecond needed more than four steps. |
| waits for targets or cores | In the table's second row, the p99 was about 110 ms for admitted plans, 110 to 113 for replacements, and at most 123 for exclusions. |

Three further runs collapsed to a p99 of seconds, with many kinds of plan equally slow: two beside other work at a load average above 50, and one confined to ten shared cores with a shorter warm-up.
In the two with a GC log, young collections often took 50 to 100 ms instead of about 10. All three became worse after 10 to 11 s, which is unexplained.

Our unconfirmed guess is that twelve nodes exhaust the machine's CPU with this profile, and that the watermark leads from its first seconds then last for 12 s.
A run of 60 s that records idle time and leads, or one on separate machines, would test that.

## The evaluation as built

Corridor constraints are indexed by corridor and time, so a plan's cost follows the components that it touches. The guard solves 64 slots as
one formula, and bisects them if it fails. In a slot that still fails, the plan waits only for the undecided plans of the failing components.
If all of them are admitted, it computes its core without reading the index again.

Propagation and one greedy assignment settle most formulas. The others go to an exhaustive search of at most 2^19 nodes, which is why
`max_linked_corridors` is at most 24. The search can be suspended at any node.
