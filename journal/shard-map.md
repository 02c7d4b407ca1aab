# A shard map balanced by CPU cost

## The problem

The first map cut the curve of zones into one range for each shard, with equal numbers of entries. A range lies in one area, so one of the
shard's twelve nodes got nearly all of its requests, and a request costs three times an entry. On separate machines that node saturated
while its peers idled. A cut also had to follow the curve, so 41% of the rush's plans crossed shards at 83 shards.

## The cost model

`ShardCostModel` gives each node's cores without its idle cost. Its first costs of a request (64 µs), an entry (21), an append (18) and a packet
(70) came from an outside model, and the next two sections use them. [Measurements](shard-packets.md) then gave 150, 24, 35 and 165. With those, 3%, 13% and 31% of plans cross
4, 17 and 78 shards; that change has no measured gain by itself. [Today's costs](#moving-demand-and-new-costs) are lower. The cost of a vote and the packet rates' limits are guesses. A plan is taken to come from the region nearest to its home zone, and to be routed to its home node.

`ShardMapSearch` anneals groups of zones in five levels, from half of a shard's traffic down to 0.5%. The penalty is the sum of the nodes'
cores to the eighth power, times e^(4 × the share that crosses). A corridor network is placed like a zone. The work is counted, not timed, so
a sample always gives the same map.

## Results

**These figures are modelled, not measured on nodes.** The map comes from the first 200,000 operations of a workload. It is judged on the
next 280,000, with their real regions, at 40,000, 150,000 and 500,000 operations/s. Seed 1 tuned the search, and seeds 2 and 3 are shown.
Each cell is ranges → annealing.

| workload | shards | busiest node, cores | mean | plans that cross, % | requests, busiest / mean node |
|---|---|---|---|---|---|
| `rush` 2 | 4 | 0.57 → 0.46 | 0.29 → 0.26 | 6.3 → 0.9 | 5.3 → 4.2 |
| `rush` 3 | 4 | 0.56 → 0.46 | 0.29 → 0.27 | 6.8 → 2.0 | 4.7 → 3.8 |
| `rush` 2 | 17 | 0.92 → 0.60 | 0.30 → 0.30 | 17.5 → 11.1 | 10.6 → 6.1 |
| `rush` 3 | 17 | 0.98 → 0.58 | 0.30 → 0.29 | 17.1 → 10.7 | 11.2 → 5.9 |
| `rush` 2 | 83 | 1.26 → 1.14 | 0.29 → 0.26 | 41.5 → 25.2 | 14.9 → 13.8 |
| `rush` 3 | 83 | 1.05 → 1.01 | 0.30 → 0.27 | 41.4 → 28.2 | 15.5 → 12.2 |
| `long-routes` 2 | 4 | 0.97 → 0.86 | 0.63 → 0.60 | 82 → 80 | 5.0 → 3.8 |
| `long-routes` 2 | 17 | 2.11 → 1.58 | 0.90 → 0.95 | 98 → 98 | 13.0 → 6.6 |
| `long-routes` 2 | 83 | 3.42 → 3.18 | 1.37 → 0.99 | 100 → 100 | 16.5 → 18.5 |

The search takes 3 to 7 s of CPU for the rush, and its maps have 90 to 700 ranges. At 83 shards the busiest node gains little. The likely bound
is the busiest zone or network, which no map can divide.

## Tuning, on seed 1

Each cell is the busiest node's cores and the percentage that crosses.

| start temperature | crossing weight | 4 shards | 17 | 83 |
|---|---|---|---|---|
| 8 | 0 | 0.47, 3.5 | 0.58, 16.5 | 1.05, 36.7 |
| 0.5 | 0 | 0.45, 1.6 | 0.57, 14.5 | 1.04, 36.0 |
| 0.15 | 4 | 0.46, 1.7 | 0.61, 12.4 | 1.08, 28.7 |
| **0.5** | **4** | 0.47, 1.0 | 0.60, 11.3 | 1.04, 29.3 |
| 0.5 | 10 | 0.46, 1.0 | 0.65, 7.2 | a shard became empty |

I expected CPU cost alone to keep crossings low. It does not, because nodes below the busiest pay nothing for them. The last row also
showed that a move must not empty a shard, which is now forbidden.

The search over ranges is in cd7baca.

## Moving demand and new costs

The rush gained a peak that moves, and flights between metros. `init` read only the first 200,000 operations, which at 40,000/s are the first position of that peak, and the search minimized the mean over time.
Now the sample comes from the whole file with its real regions. It is divided into 12 periods of equally many plans, and the penalty sums over all periods.

The costs were refitted to twelve machines of 4 cores at 40,000 and 70,000/s: 60 µs for a request, 12 for an append and 18 for an entry. Those machines differed by 30%, so these are rough slopes.
The packet's 65 µs is the [marginal cost](shard-packets.md) measured earlier. The vote's 5 µs and a node's base of 0.3 core are guesses.

A later regression over 175 node-runs on 48 machines of two cores, each with under 0.25 stolen core, gave 59 µs for a request with its append, and 22 for an entry with its votes.
The model's 72 and 18 to 28 are within that fit's error of 0.19 core, so I kept them. Its intercept of 0.73 core includes the packets.

**All other figures here are modelled**, with the new costs, at 80,000, 250,000 and 500,000 operations/s. Seed 1 gave a sample of 200,000 operations and, in another run, the 600,000 that judge it. The same seed tuned the search.
Each generator process has a peak of its own, so there are two workloads. Each cell is the busiest node's cores in its busiest period, and the percentage that crosses.

| generators | search | 4 shards | 17 | 80 |
|---|---|---|---|---|
| 1 | the earlier one, on a sample of the whole run | 2.30, 11 | 2.50, 23 | 3.18, 30 |
| | power 8, crossing weight 8 (f45bafe10) | 2.05, 11 | 2.52, 22 | 2.99, 29 |
| | power 8, weight 2 | 1.83, 12 | 2.21, 25 | 2.74, 35 |
| | power 8, weight 0.5 | 1.82, 14 | 2.11, 27 | 2.75, 38 |
| | **power 16, weight 3** | 1.58, 16 | 1.96, 31 | 2.69, 36 |
| 4 | the earlier one | 1.70, 11 | 2.29, 23 | 2.89, 30 |
| | power 8, weight 8 | 1.65, 9 | 2.34, 17 | 2.97, 26 |
| | power 8, weight 2 | 1.49, 10 | 2.14, 21 | 2.73, 30 |
| | **power 16, weight 3** | 1.40, 11 | 1.84, 27 | 2.60, 32 |

With four generators the mean node has 0.87, 0.96 and 0.66 cores, against 0.87, 0.91 and 0.65 before. So the busiest has 1.6, 1.9 and 3.9 times the mean. The search takes 6 to 8 s of CPU.

- **The periods alone**, with the earlier costs and one generator, took the busiest node from 4.4, 5.0 and 6.8 cores to 2.5, 3.4 and 4.9. The real regions alone changed nothing.
- **A map suits the movement in its sample.** One made for a single generator had 1.91 cores at 4 shards under four, which is worse than the earlier map. So `bench generate --parts` writes what several generators send.
- **I tuned the crossing weight before I added the base.** The base flattens the penalty, so the first version bought few crossings and lost the whole gain. A higher power restored it.
- Three times the work gained at most 7%, and once lost 8%. A fifth or four times the temperature gained nothing.
- **The national corridor network is the bound at 80 shards.** 8% of the rush touches that one zone. At 500,000/s its shard decides 40,000 plans a second from 79 neighbours, which is 2.6 cores at its busiest node.
  Flights through it conflict with each other once a choice constraint links their corridors, so copies of the network would not be independent.
  No map can spread it: `Zones` gives a network one zone, and any constraint may link any of its corridors. The search already leaves that shard almost no clients.
  A zone for each corridor would spread the flights, but a linked component would then span partitions, which the votes cannot evaluate. Separate networks in the airspace do spread, if no constraint needs to link them.

## Without a sample

Each cell is the modelled cores of the busiest and the mean node, and the percentage that crosses, for the rush at 10,000 operations/s a shard (seed 523, the first costs).

| shards | hashed blocks of 45 km | nearest region (57401544) | **areas of 300 km in turn** |
|---|---|---|---|
| 2 | 0.50, 0.30, 11 | 0.60, 0.25, 0 | 0.53, 0.25, 0.1 |
| 3 | 0.62, 0.32, 12 | | 0.77, 0.25, 0 |
| 4 | 0.67, 0.35, 18 | 1.03, 0.25, 0 | 0.63, 0.26, 0.4 |
| 6 | 0.96, 0.35, 16 | | 1.26, 0.25, 0.1 |
| 8 | 1.21, 0.37, 19 | 1.89, 0.25, 0 | 1.10, 0.25, 0.4 |
| 12 | 1.39, 0.38, 20 | | 1.59, 0.25, 0.4 |

Grouping by nearest region ends the crossings, but gives one node all requests of its region. Dealing out the areas around each region keeps that gain. Its busiest node is
between 9% better and 31% worse than with hashing, by the luck of which metros share a shard. With more shards than regions, metros must be divided, so the map stays hashed.
