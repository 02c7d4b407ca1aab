# What a partial order gains over a total order

## The problem

Skyway answers a plan without waiting for lower plans that it does not conflict with. An outside check forced a total order on the answers
and found the same p99. That figure is set by the coastal regions, whose own majority is the slowest, so it cannot show a gain.

## Method

`skyway bench total-order` runs the production replica in the simulator, on the reference network, with 4 partitions and 500 independent plans a
second for 8 s. For each plan it records the verdict's time, and the time at which the plan's region has applied every lower plan. A total order on the
same streams cannot answer sooner than the second, so the comparison favours it. The product needs no mode for this.

**Time is simulated, and CPU work takes none.** A large plan is modelled as a stall of its partition. Each figure is one seed.

## Results

p99 in ms above the round trip to the region's own majority. The target is half of the total order's.

| beside the independent plans | partial order | total order | target |
|---|---|---|---|
| nothing | 4.8 | 16.6 | reached |
| another partition busy for 50 ms each second | 4.7 | 33.7 | reached |
| 4 shards, 10% conflicting plans across them | 6.9 | 38.7 | reached |
| the same, one shard group down for 3 s | 6.9 | 3,580 | reached |
| the same shards, 1% of messages lost | 71.8 | 142.6 | missed, narrowly |
| 1% of messages lost | 98.9 | 103.5 | missed |
| one region down for 3 s | 51.6 | 57.5 | missed |

| region, in the first row | partial | total |
|---|---|---|
| Seattle, Boston, Miami | 3.9 to 5.1 | 5.1 to 5.7 |
| San Francisco, Minneapolis, Los Angeles, Phoenix | 4.5 to 5.2 | 10.7 to 14.3 |
| Washington, Dallas, Atlanta, Denver, Chicago | 4.5 to 5.1 | 15.3 to 18.9 |

A central region gains because it need not wait for the coasts' lower plans to commit. A coast gains nothing.

Three seeds at 3e0d0648, after the changes to leads and fences, gave the same: 97 to 99 against 102 to 104 under loss, 74 to 78 against 132 to 144 with shards under loss,
and 41 to 57 against 45 to 59 with a region down. [Quiet zones](quiet-zones.md) were the other design for a failed region, and gained nothing once 2% of plans came from elsewhere.
For loss, the transport sends each frame three times, which this benchmark omits; that shortens both orders.

The misses have one likely cause: both orders need the plan's own commit and every stream's watermark. A lost frame or a failed region delays those, and
commutativity says nothing of a plan that has not been seen. The simulator drops whole messages, which the protocol must fetch again; TCP repairs a real loss differently.
