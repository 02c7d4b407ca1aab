# One plan under very many constraints took one unbounded step

Reports: review 1.A (committed plans)
Status: fixed

An independent reviewer (a model) read it in the code. It was then shown in the engine alone, and not on running nodes.

A step could cost a plan's triples times the constraints over them, on every replica and again at each restart. A node exits after a step of 120 s. There were three places:

| place | allocated in one step under 1,920 constraints | fix |
|---|---|---|
| An evaluation was suspended only between periods, and constraints cost nothing | 246 MB | Constraints are charged, and it resumes at any cell |
| An exit examined all freezes of a plan for each of them, and kept every decoded plan | 1,375 MB | `ExitFilter` examines each plan once, and keeps one word for it |
| The guard was never suspended | 120 MB | Beyond a budget it leaves the rest to the evaluation |

The budgets decide only when work is done. `SerialEquivalenceTest` runs half of its schedules with budgets of 0. The three cases in `ManyConstraintsTest`
now allow 8 MB for a step.

A tester of the first fix ended every replica in two further ways, both with an `OutOfMemoryError`. Each area of a period kept its decoded constraints, and the first
`ExitFilter` kept a part for each plan and tile. Neither is kept now, which `SmallHeapTest` checks in a heap of 160 MiB.

Two more places had the same product. Removing a corridor constraint searched the chain of each corridor: 1,500 constraints on 1,024 corridors took 15 s. It now searches one
(`ClauseIndexTest.removesManyClausesOnSameCorridors`), and a corridor of a constraint takes half as much memory again. Constraints on cells with equal starts are now ordered by a hash for the same
reason, which was not timed. A dry run had no bound, and now gets 503 after about two seconds of work in one step (`dryRunThatWouldStallItsThreadIsRefused`); filing that plan gets a verdict.

The total work of such a plan is still the product, and a step still passes over all constraints of one period. A slice that resumes within a period finds its
candidates again, which is meant to at most double the work of a large plan. The speed was not measured.
