# The targets of release 0.4.0

Latencies are a p99 in ms, and semicolons separate runs. [Performance](../docs/performance.md) and [Scaling](../docs/scaling.md) have the methods, the stolen time, and which runs were checked.
Most capacity and latency targets were **not reached.** The last column names the bottleneck, or links the designs that were tried.

| area | target | measured | reached | bottleneck or record |
|---|---|---|---|---|
| Wrong answers | Every known loss, wrong answer and leak is fixed or shown impossible | Each has a test, or an argument. Two unreproduced cases, of a replayed feed and a restored node, are [known issues](../docs/known-issues.md) | yes | [reproductions](reproductions.md), [salvage](salvage.md) |
| | Twelve regions keep the promises under `random` and `restart-all` | They did, and decided 99.6% and 74% | yes | [fault-runs](fault-runs.md) |
| Flights | One plan for a large flight or closure; amendments; final clearances | Built, and in the promise check | yes | [large-plans](large-plans.md), [amend-call](amend-call.md), [final-clearances](final-clearances.md) |
| | Very large plans add under 10% to the rush's p99 | 97; 95; 99 against 97; 96; 93, in three pairs of 60 s | yes | Their answers were not checked. [one-machine-runs](one-machine-runs.md) |
| Lag and overload | A lagging node applies 112,000 plans/s, and serves within 10 s | 73,000 to 90,000 of `long-routes`, and 5 to 6 s; one run of the rush 114,000 and 2.7 s | in part | [lagging-node](lagging-node.md) |
| | A surge: 90% of the capacity, accepted plans 300, first refusal 100 | Without retries 70%, 828 and 368; with immediate retries 2,744 and 2,255 | no | The queue is in the sockets. [early-refusal](early-refusal.md), [input-backlog](input-backlog.md) |
| | Ten minutes on twelve 4-core machines: 110, no refusal, no unhealthy node | 165; 237, no refusal, none unhealthy | in part | Dallas's deciding threads wait for a processor. [separate-machines](separate-machines.md) |
| | Dallas fails: others 150. Five regions hang: 200 | Up to 1,019; 1,150. Up to 1,320; 2,202 | no | The generator's retries arrive in a burst. Java clients were not timed there. [client-failover](client-failover.md) |
| | A restart in 20 s, an empty disk in 90 s, all twelve in 5 minutes at 130 | 15 to 52 s, 152 s, ten nodes at 280 | no | Compilation and new memory. [index-image](index-image.md), [rejoin-time](rejoin-time.md) |
| Links | 0.1% and 0.5% loss: + 5 | + 1; + 4, and − 2; 0; + 30 | in quiet runs | [datagram-links](datagram-links.md) |
| | 2% loss: + 10. Reordering: + 15. Bursts: + 30 | + 32; + 2; + 2. + 15; + 99; + 13. + 42; + 43; + 32 | no | A burst longer than the repair packets costs a round trip |
| | 50 Mbit/s: + 15. 15 Mbit/s: 80% decided | − 1; + 3; + 600. All decided | in quiet runs | [saturated-links](saturated-links.md) |
| | 1.7 times the payload; a snapshot at 300 Mbit/s | 1.4; 313 to 412 | yes | |
| CPU | Half of 0.3.0's CPU time | 0.71; 0.73; 0.84 of it in `local-rush`, and 0.66; 0.83; 0.86 in `rush` | no | [replica-path](replica-path.md), [few-wakeups](few-wakeups.md) |
| | 3 cores at 1,000/s; 45 µs a request; 9 µs on a replica | 3.4 to 3.7; 80; 15 to 18 | no | Footprints, buckets and the guard, with no single hot spot. [filing-pipeline](filing-pipeline.md) |
| | p99 92, p99.9 105 | Over 60 s, `local-rush` 97; 96; 93 and 160; 113; 102. Over 30 s, `rush` 392; 96; 99 | no | [commit-path](commit-path.md) |
| | 2.6 times better than Ratis | 259; 249; 256, which is 2.7 times `local-rush` | yes | [total-order-baseline](total-order-baseline.md) |
| | One machine: 100,000/s at 110; two cores a node at 110 | 44,700/s answered. `local-rush` 100, `rush` 113 | no; in part | The machine's cores are full |
| | Conflict workloads: 105 | The median second had 95 to 128. With retrying clients, `long-routes` collapses | in part | [conflict-workloads](conflict-workloads.md) |
| | Twelve 4-core machines: 100,000/s at 150 | 23% unanswered; 60,000/s at 484. With 8 cores, 100,000/s at 1,079 | no | The replica's 18 µs |
| Scale | 48 processes: 20,000/s at 110, and + 20 with a slow node | 137 to 199, and 180 to 260 with it. Two cold starts collapsed | no | The machine is full. [load-spreading](load-spreading.md) |
| | Behind a load balancer: + 15 | + 13 | yes | |
| | 48 machines: 80,000/s at 130 | 1,204; 60,000/s at 211 | no | [separate-machines](separate-machines.md) |
| | 204, with kills: 250,000/s at 150 | `local-rush` 150,000/s at 209, not verified. `rush` collapsed at 150,000/s | no | [The national network's shard](bug-overloaded-shard-collapses.md) |
| | 960, with kills: 500,000/s at 150 | Not run. On 384, `rush` collapsed at 140,000/s; every answer was right | no | [The large run](separate-machines.md#the-large-run) |
| Operations | Upgrade, rollback, a new CA, a move and block repair under load | They pass the promise check | yes | [cluster-versions](cluster-versions.md), [block-repair](block-repair.md), [promise-check](promise-check.md) |
| | 20,000 new simulator seeds | 19,999 passed after the last protocol change, and all 18,041 before it. The failure is fixed in the API, which the simulator lacks | no | [One stale read](bug-latest-plan-read-during-handover.md); [quorum-floor](quorum-floor.md#the-20000-seeds) |
| | Container, Helm chart, dashboard and backup timer | Built; no container or pod ran | yes | [online-addresses](online-addresses.md) |
| Users' calls | A hub's 200 orders in 3 s | 1.4 s, or 2.5 s on cold nodes, with 331 exclusions | yes | [hub-scheduling](hub-scheduling.md) |
| | Zones, permits, incidents, Python and TypeScript | Built | yes | [zone-sync](zone-sync.md), [permits](permits.md), [python-client](python-client.md) |
| Project | The last promise check passes | It passed on 3651b7da8. Its repeat had no wrong answer, but two checks of availability failed | in part | [promise-check](promise-check.md#the-repeat-on-f3960bec9) |
| | CI in under 15 minutes | 11.5, from 40 | yes | [ci-time](ci-time.md) |
| | A manual of about 20,000 words | 20,500, from 26,000 | yes | |
| | A product about as large as 0.3.0's 113,808 lines | 136,000; the growth is new function | no | [removals](removals.md) |
