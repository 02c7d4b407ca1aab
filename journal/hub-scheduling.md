# How do 200 orders share one hub?

## Problem

Concurrent requests with `max_delay_seconds` all chose the first free slot, and the losers chose again. So exclusions grew with the square of the orders.
Each search also ran one whole dry run for each slot, and each request first looked up 242 ids.

## Decision

The [sequence of candidates](bug-delayed-flight-books-twice.md) still makes each order book once. Everything here only chooses which candidate the sequence names next,
so a wrong choice costs an exclusion or a longer delay, never a second booking.

- **A batch is only concurrent requests.** It has no identity, so regrouping is safe, and single requests get the same gain.
- **Rounds** (`DelayPlanner`). An operator's orders that share a cell and a time wait for the running round, and are then chosen together. Those that fit undelayed are filed first,
  because every order must save its undelayed plan, which would otherwise take their airspace.
- **A conflict's cell is tested first** (`CandidateSearch`). For capacity, one occupancy read of that cell rules out all later delays. The same table counts the round's earlier
  choices. For the other rules, only the part in the conflicting cells is dry-run. [This was rejected before](daily-calls.md), because a saved candidate counts twice; a lookup of the skipped candidates solves that.
- **One lookup by label** shows that an order is new. Only a resend, or a stalled listing, needs the 242 ids. A new flight that fits then takes no step of the read scheduler, apart from converting coordinates.

| rejected, by reasoning | why |
|---|---|
| A continuous ledger of choices instead of rounds | A plan would count twice between its verdict and the ledger's update |
| One occupancy read of all cells | A 200 km route or a busy city can exceed the limit of a read; conflicts lie in few cells |
| Rounds across operators | One operator's search would delay another's flights |
| Filing the undelayed plan without a dry run | Each delayed flight would cost a further round trip and exclusion |

## Measurements

Seconds, with `skyway dev`, which has no TLS or other load, on a busy shared machine. The hub has 200 round trips of 1 to 6 km and 7,200 s of delay; about 66 fit.
Each step by itself, on one region and three cores:

| case | before (fd3020e6) | rounds and search (b3f1e311) | with the lookup by label (410ef1e9) |
|---|---|---|---|
| batch; three in a row from a cold start | | 4.1, 3.0, 2.8 | 1.9, 0.94, 0.82 |
| 1,500 flights that fit, 100 at a time | 19.5 | 18.4 | 3.6 |
| blocked 200 km route: alternatives; filing | 3.0; 1.8 | 0.14; 0.09 | |
| the same under a freeze | 1.6; 1.4 | 0.17; 0.14 | |
| a plan of 8,000 overlapping reservations: alternatives over 1,800 slots; filing | 22.6; 1.9 | 3.9; 0.35 | |

These are single runs, and the host stole far more during the old version's: 0.2 to 3.4 s a case over all 32 cores, against under 0.2 s. The 9.8 s that [the route took earlier](large-plans.md) did not recur on an idle node.

On twelve regions and 11 cores, 200 single requests took 14.8 s and stored 10,403 exclusions before, and 1.2 s and 335 afterwards. A batch took 2.5 s on cold nodes and then 1.4 s, and stored 331.
That is one run of each version, with 4.6 s and 0.1 s stolen.

**Roofline.** A batch needs a latest read, and then a round trip each for the first order, the others that fit, the rest, and their delays: 5 × 85 ms. Converting 200 routes
adds about 0.2 s. The remainder is the search, which takes one order at a time.

## Wrong guesses, and what remains

- The search was expected to dominate a batch. It was the lookup, which the scheduler charged 242 × 50 µs, or 12 ms for each order.
- Alternatives over 1,800 slots still build and hash each skipped candidate, which is the 3.9 s above.
- The table knows a cap only where a triple is occupied, and no noise. [Probes of the summed load](bug-batch-excludes-flight-that-fits.md) check those.
- Orders at different nodes, or of different operators, still race, but once for each round.
- Rates of 4 m/s up and 3 m/s down let 105 orders fit instead of 65.
