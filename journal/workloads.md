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
