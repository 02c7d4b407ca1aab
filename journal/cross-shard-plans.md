# Plans that cross shards

## Problem

A plan that touches several shards needs one position and one verdict, with no second wide-area round and no lock.

## What a part holds

| option | for | against |
|---|---|---|
| Only the shard's own reservations | fewer bytes | ids, reads, cancellation and resharding all need a way to reassemble the plan |
| The whole plan (chosen) | the engine is the same with one shard or 83: it skips cells that are not its own; any participant detects duplicates and answers for a dead one | a plan of about 250 bytes is stored once for each shard that it touches |

## Who stamps

The node that receives the request passes it to the node of the plan's home zone, which stamps it. That costs one hop
inside the region when the client does not route. In return the stamping node always has a part in its own stream,
so its positions are bounded by its own horizons, and all requests for one plan in a region meet at one node.

## What voids an attempt

A rejected part does not void the attempt, and only prompts another. The only proof is the part's stream passing the
position without holding the part, which every region can see for itself. So no outcome needs storing: at or below
`through`, an attempt that is not in the store was void or a duplicate.

## Reads

| option | for | against |
|---|---|---|
| Read at the present time | nothing to retain | waits a one-way delay, and fails without a majority |
| Gossip each region's lowest `through` | one round | all-to-all heartbeats among 83 nodes |
| Ask each shard for its `through`, then read at the lowest (chosen) | no background traffic; works on the minority side | two local rounds; each shard keeps releases for 5 s |

## Chains across partitions

A partition that waits for one other attempt sends a
vote for each of that attempt's outcomes, so a chain across partitions needs no message for each link.
