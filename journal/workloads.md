# Workloads

## Problem

Every latency figure depends on the traffic. Uniformly scattered plans hide the hard case, since real flights start and end in
their hub's cell. The same generator must also serve 60,000 operations in a test and 24 million from many machines.

## Exclusions at every size

With a fixed day of departures, a small workload has no conflicts at all and a large one is mostly excluded. So the period of
departures grows with the operation count, and capacities around hubs are sized for the resulting constant density. The airspace
then does not depend on the rate, and one cluster directory serves a whole curve.

Capacity is the mean load plus some standard deviations. Measured with the serial rule on the rush, seed 1:

| capacity | cells above the default | excluded at 60,000 operations | at 200,000 or 300,000 |
|---|---|---|---|
| mean + 2.6 deviations + 1 (first guess) | 8,985 | 0.3% | 0.6% |
| mean + 1.5 deviations (chosen) | 1,441 | 2.6% | 3.6% |

The small size is lower because flights last several minutes and its period is only 22 minutes, so its edges are thin. Flights have
41, 75 and 136 triples at p1, p50 and p99, 27% cross a corridor, and Dallas sends 27%.

## Speed

Routes are drawn in local hexagonal coordinates, and each metro caches its cells, so a flight makes almost no native H3 calls.
Writing 2.4 million operations (2.2 GB) took 21 s on a busy machine.

## Parts

| option | judgement |
|---|---|
| Every machine generates everything and keeps its share | Each pays for the whole rate, which a small machine cannot. |
| Each operation is a pure function of its index | A replacement must be sent where its target's acknowledgement arrives, which needs the same state again. |
| Each part is its own random sequence on every N-th send time (chosen) | Constant cost for each machine. The parts' union is not the same plans as the whole. |

## Profiles that needed a second thought

- **Long routes.** A route inside one metro rarely crosses shards, because a balanced map cuts between metros. Routes long enough to
  cross would have a thousand triples. The profile reserves a departure and an approach in two metros instead.
- **Mass cancellation.** One excluded target excludes the whole cancellation, and among 256 rush flights there nearly always is one.
  The incident books its own flights after the rush, and cancels those.
- **Hot hub.** A capacity large enough to admit half of 20,000 plans a second would give cores of thousands of ids, and measure only
  their output. The capacity is 12, so most plans are excluded.
- **Percolation.** A link has 72 triples, so that it costs as much as the delivery that it displaces.

## The profiles as built

| profile | traffic |
|---|---|
| `rush` | Delivery round trips of 40 to 140 triples, from 3,000 Zipf-weighted hubs in 40 metros. 82% flights, 7% amendments, 4% cancellations, 0.3% constraints, 7% reads. The busiest region sends about a quarter, about a quarter of flights cross a corridor, and a few percent are excluded. |
| `conflicts` | Groups of 3 to 8 plans, sent back to back from different regions, that break a capacity, noise or corridor rule only together. Also quarantines, and races with a freeze or between two replacements. |
| `percolation` | Half rush. The other half comes from all regions and forms one component, in which every three consecutive plans are a hyperedge. |
| `incident` | The rush. After a third of the run, a freeze of 10,000 cells for three weeks, with up to 2,048 cancellations. After two thirds, a hard formula over 24 corridors, then flights through them. |
| `long-routes` | Flights that reserve a departure in one metro and an approach in another, so most cross shards. |
| `hot-hub` | Every plan reserves one cell, in one of ten slots that advance with time. Most are excluded. |
| `hot-pair` | The same with two cells, in San Francisco and Boston, so in two shards. |
| `chain` | Each plan fills one triple in each of those two cities, and is admitted exactly if the previous one is excluded. |
| `dense-conflicts` | 60% rush, 20% `conflicts`, and 20% corridor formulas on networks of 50 to 800 corridors: chains, odd cycles, pigeonhole sets and flights, in groups of 3 to 8 that fail only together. 2% of these groups link 25 or 26 corridors. Windows last from a minute to 4 hours, and 8% of the members are cancelled. |
| `bookings` | The rush, with 5% routes of 60 to 300 cells and 0.5% recurring bookings of 1,000 to 10,000 triples. For 1 s in every 10, one operator sends 1.5 times `--rate` more, all to the first region. |
| `crowd` | The rush from about 3,000 operators instead of 400. |
| `mixed` | The rush with 24% dense conflicts, the incidents, and some bookings and long routes. Nodes warm up with it. |

Departures spread over 10 minutes to 14 days, so that the density of flights is the same at every size: 15 hours for 2.4 million
operations. `--days N` instead spreads them over 15 hours of each of the next N days.
