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
Larger components, which exist only if `max_linked_corridors` is raised, go to Sat4j's cutting planes with no bound on time.
A test compares the two. Before either, a formula in which no free corridor occurs with both polarities is satisfiable
without search, and results are cached by residual formula. Those two steps were not measured separately.

**One deletion pass is not enough.** The corridor rule is not monotonic: removing a link can bring a component within the
limit and expose a contradiction, which makes a member that was already kept redundant. The canonical core repeats the pass
until it removes nothing (`repeatsDeletionPassAfterComponentSplits`). The engine and the serial rule share `findCore`.
