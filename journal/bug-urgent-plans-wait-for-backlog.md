# Urgent requests take over a second in a full shard

Reports: [the runs with 12 regions of 16 shards](full-shard-on-separate-machines.md)
Status: partly fixed

After a kill in a full shard, closures and emergencies had a p99 of 1.3 to 1.4 s, where the target is 300 ms. Without an overload, an emergency that crosses shards took twice as long as another flight.

**Causes and fixes.**

1. **Only votes bypassed a lagging node.** A node counts as healthy until it is 1.5 s behind, and its region's other shards kept sending it their reads and passed-on plans. In a full shard it hands few of those off,
   because its peers have a backlog too. So an emergency's read of its closures ran into its timeout of 1 s. Every call now goes to `ShardDirectory.chooseCurrentNode`.
2. **That read took two rounds:** a probe of each partition's position, and the read. A new emergency's closures are now read at its own position, which needs no probe.

| | before, ms | after |
|---|---|---|
| Simulated full shard, with one node 0.7 to 1.3 s behind: a passed-on emergency | up to 1,277 | under 500 |
| The same: a read of closures, in two rounds | 747 to 1,268 | under 300 |
| Six idle nodes, one run of 150 pairs each: the median of an emergency across two shards; of another flight | 121; 85 | 108; 86 |

The simulated detour to another region takes 110 ms. The separate machines were not run again, so it is not shown that these were the causes of their p99.

**Cost.** A lagging node's reads now load the other nodes of its shard, as a failed node's do. Credits do not cover reads.

**Open.** Entries are decided in their order, so an urgent plan waits for the majority's backlog. In the simulator, with 3,000 plans a second for a capacity of 1,700, urgent plans had these latencies from 2 s after the onset:

| regions × shards | nodes | p50; p99, ms |
|---|---|---|
| 3 × 12 | steady | 169; 209 |
| 3 × 12 | speeds vary by 30%; stalls of up to 300 ms | 164; 439 |
| 7 × 5 | one dead, one slow; speeds vary by 60% | 153; 371 |
| 7 × 5 | one dead, one slow; 30%, and stalls of up to 400 ms | 148; 395 |

At the onset it is over 500 ms, because tolerating one slow node needs [a window of a round trip](shard-credits.md#what-failed). A shorter backlog would idle the shard after every stall.

**Not reproduced.** On the separate machines the admitted rate oscillated between 3,000 and 24,000 a second. In those simulations it varied at most threefold after the onset, without a backlog above 0.5 s, so the controller is unchanged.
Two guesses remain: the first grants return 400 ms after a backlog, while a window is still recovering from a stall; and `GroupBacklog` omits a starved node that is not timely, so that a minority can set the pace.

**Tests.** `UrgentLatencyTest`, whose `delaysEmergenciesBehindBacklogOfMajority` expects the open part, and `GrpcApiTest.readsClosuresAtPositionOfEmergencyUnlessThatIsOld`.
