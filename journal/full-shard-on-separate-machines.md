# Do credits hold on separate machines?

## The question

[Credits](shard-credits.md) ended the collapse of a full shard with 3 regions of 12 shards on one machine. Release 0.4.0 collapsed with 12 regions of 16 shards on 60 machines, after a kill and from overload alone.
One machine cannot run 192 nodes, and the design's claim is about their number: that 180 senders cause a bounded amount of work at each node. So, on that layout:

1. Does the ordinary rush run without a refusal?
2. When the national network's shard is full and loses a node, does every plan of a healthy shard get its verdict, at a p99 of 150 ms?
3. Does the full shard keep deciding 90% of what its remaining nodes can, and does the rest get 429 within 1 s?
4. Do closures and emergencies that touch it have a p99 of 300 ms, without a refusal?
5. Is all normal 5 s after the load falls to 70%?
