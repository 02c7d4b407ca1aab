# The serial rule as an oracle

**Problem.** The oracle must be simple enough to trust, and replay 2 million flights of 100 triples.

**Options.** A counter for each triple was estimated at over 6 GB, and gives neither cores nor past states; it was not built.
Instead each cell keeps, for each block of 16 slots, one word for each (plan, layer). Nothing is deleted. A predicate selects
the plans that count, so the same code gives the verdict, the occupancy at a past position, the test of a reported core and
the worst case of an instance certificate.

**Result.** 2 million synthetic flights of 100 triples in 40 metros: 288 s and 1.8 GB of live heap, on one thread of a busy
shared machine. A check is linear in the plans of the cell's block, so a cell with a huge capacity is quadratic.

**Checking the oracle.** It evaluates only what a plan touches, relying on the invariant that the active plans are safe.
`ExhaustiveRule`, in tests, assumes nothing and tries every location and assignment; they agree on verdicts, canonical
conflicts and occupancy over 16,000 plans. The Z3 encoding is a third implementation, compared on statuses.

**A later change, reviewed.** Where a plan adds no load, `isViolated` ignores other plans' limits. That cannot change a verdict or the
check of a core: the active plans, and every subset of them, are within their limits already. It matters only for a certificate's worst
case, which counts a replaced cap together with the flights admitted after it. A model that had not written the change ran both
versions side by side in `SerialEquivalenceTest`: no difference in 5,935,289 evaluations over active plans (701,529 without load), and
85 in 1,011,758 over a worst case.

**Proof time.** The guard as one Z3 query, over 4 earlier and 3 undecided plans, was proved in 110 s: too slow for every
build. Two induction lemmas (each plan keeps the state safe; the guard admits a plan in every safe subset of the counted
plans) take about 2 s and hold for any number of plans. The direct query remains, with 1 earlier and 2 undecided plans, to
refute wrong guards.
