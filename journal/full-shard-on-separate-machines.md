# Do credits hold on separate machines?

## The question

[Credits](shard-credits.md) ended the collapse of a full shard with 3 regions of 12 shards on one machine. Release 0.4.0 collapsed with 12 regions of 16 shards on 60 machines, after a kill and from overload alone.
One machine cannot run 192 nodes, and the design's claim is about their number: that 180 senders cause a bounded amount of work at each node. So, on that layout:

1. Does the ordinary rush run without a refusal?
2. When the national network's shard is full and loses a node, does every plan of a healthy shard get its verdict, at a p99 of 150 ms?
3. Does the full shard keep deciding 90% of what its remaining nodes can, and does the rest get 429 within 1 s?
4. Do closures and emergencies that touch it have a p99 of 300 ms, without a refusal?
5. Is all normal 5 s after the load falls to 70%?

## The answer

**The lasting collapse is gone, and the latency targets are missed.** `skyway verify` passed all 12.1 million plans, and the regions' digests agreed. Times are in ms, and rates are a second.

| target | result |
|---|---|
| No refusal in the rush | **Met:** 60 s at 40,000 and at 50,000. The first load of set 1, on cold nodes, [had refusals](bug-first-overload-opens-all-connections.md) |
| Every plan of a healthy shard gets its verdict | **Missed** in [a cluster's first overload](bug-first-overload-opens-all-connections.md), for 8 s. In the 40 s after the two kills, 30 of 65,000 got 429 |
| at a p99 of 150 | **Missed:** 282 and 301 after the kills. Without an overload it was already 159 to 180 |
| 90% of what the remaining nodes can decide | **Not shown.** It was 62 to 91% of the highest rate that the same nodes carried for 5 s without a refusal |
| The rest get 429 within 1 s | **Met** at the p99 after the kills, where 72 of 353,000 took up to 1.8 s, and 53 plans had an unknown outcome. Missed in that first overload |
| Closures and emergencies: no refusal | **Met** in every overload |
| and a p99 of 300 | **Missed:** 1,343 to 1,433 after the kills |
| Normal 5 s after the fall | **Met** for refusals, in all four falls. The national p99 was then 250 to 344, while slow nodes were still behind. The capacity varied, so the falls were to 32, 85, 58 and 54% of the preceding verdicts, not to 70% |

## Runs

Two sets of unselected virtual machines (AMD EPYC) ran with TLS, tokens, `--link-delays`, an MTU of 60,000 and a map from a sample of the rush. The network is tunnelled through their own cores.
Each national node had a machine of 2 cores. The other 180 shared machines of 4 cores, with `-XX:ActiveProcessorCount=2`: 48 machines in set 1, as for release 0.4.0, and 60 in set 2. Twelve generators shared four machines.
Set 1 ran 6d3ca55d, and set 2 f586dcc7. Release 0.4.0 did not run again, and these are all the runs.

```sh
prepare.py cluster --build build --output run --nodes OTHER_HOSTS... --national-nodes n{1..12} --generators g{1..4} g{1..4} g{1..4}
host overload 3 500:5,6000:5,13000:10,18000:5,28000:30,12000:20 --kill-at 35
```

| set | rush | seconds | p50; p99 | without an answer, warm-up included | stolen cores: mean; highest machine |
|---|---|---|---|---|---|
| 1 | 20,000, cold | 10 | 159; 5,161 | 20,246 | 0.28; 0.84, of 128 nodes |
| 1 | 25,000 | 15 | 99; 187 | 0 | 0.17; 1.06 |
| 1 | **40,000** | 60 | 104; 186 | 0 | 0.23; 1.74 |
| 2 | 15,000, cold | 15 | 94; 149 | 0 | 0.20; 2.31 |
| 2 | **50,000** | 60 | 100; 180 | 0 | 0.25; 2.33 |

The overloads sent national plans beside 2,000 operations of `local-rush`. Of the national plans, 0.5% were closures and 0.2% emergencies, which set 1 recorded together. A *local* plan does not touch the national shard.
*Failed* plans got neither a verdict nor a refusal. Percentiles are of the plans with a verdict. Each load's first 5 s, with cold generators and a p99 of 1.2 to 2.3 s, the 5 s after each fall, and some rising steps without a refusal are omitted.

| set, load | seconds | offered | verdicts | their p99 | refused; p99 | failed | local: p99; refused; failed | p99: closures; emergencies | requests for votes | stolen: national; other |
|---|---|---|---|---|---|---|---|---|---|---|
| 1, 4 | 30 | 5,000 to 14,000 | all | 212 | 0 | 0 | 168; 0; 0 | 391 | 400 | 0.05; 0.22 |
| | 10 | 17,000 to 20,000 | all | 362 | 0 | 0 | 189; 0; 0 | 491 | 12,000 | 0.06; 0.20 |
| | 5 | 24,000 | 18,843 | 966 | 25,041; 954 | 0 | 233; 0; 0 | 1,261 | 64,000 | 0.14; 0.17 |
| 5 s after the fall | 5 | 6,000 | all | 250 | 0 | 0 | 162; 0; 0 | 401 | 4,700 | 0.06; 0.18 |
| 1, 5 | 10 | 18,000 | 17,872 | 303 | 3; 501 | 0 | 199; 0; 0 | 462 | 6,500 | 0.07; 0.18 |
| | 10 | 26,000 | 22,786 | 897 | 30,382; 909 | 0 | 319; 0; 0 | 1,302 | 59,000 | 0.14; 0.22 |
| **kill** | 20 | 26,000 | **15,367** | 991 | 208,932; 581 | 53 | 301; 30; 0 | 1,343 | 23,000 | 0.16; 0.27 |
| 5 s after the fall | 10 | 13,000 | all | 344 | 0 | 0 | 185; 0; 0 | 663 | 56,000 | 0.14; 0.24 |
| | 5 | 17,000 | all | 503 | 0 | 0 | 195; 0; 0 | 983 | 81,000 | 0.16; 0.24 |
| | 10 | 19,000 to 21,000 | 14,470 | 790 | 54,094; 456 | 0 | 201; 0; 0 | 1,163 | 15,000 | 0.20; 0.23 |
| 2, 3 | 10 | 13,000 | all | 389 | 0 | 0 | 180; 0; 0 | 214; 630 | 2,800 | 0.13; 0.29 |
| | 5 | 18,000 | 17,833 | 1,007 | 117; 1,007 | 0 | 565; 9; 0 | 391; 1,441 | 32,000 | 0.14; 0.27 |
| **first overload** | 10 | 28,000 | **9,999** | 4,947 | 173,697; 3,162 | **4,104** | **3,473; 1,438; 71** | 3,670; 6,127 | 133,000 | 0.23; 0.32 |
| **kill** | 20 | 28,000 | **20,593** | 933 | 144,003; 460 | 0 | 282; 0; 0 | 1,409; 1,433 | 47,000 | 0.20; 0.31 |
| 5 s after the fall | 15 | 12,000 | all | 299 | 0 | 0 | 177; 0; 0 | 218; 704 | 32,000 | 0.15; 0.31 |
| 2, 4, node still dead | 15 | 6,000 to 18,000 | all | 240 | 0 | 0 | 173; 0; 0 | 146; 647 | 10,000 | 0.08; 0.32 |
| | 15 | 28,000 | 27,615 | 614 | 3,066; 557 | 0 | 212; 0; 0 | 692; 1,335 | 61,000 | 0.09; 0.30 |
| 5 s after the fall | 10 | 15,000 | all | 303 | 0 | 0 | 168; 0; 0 | 231; 1,056 | 28,000 | 0.11; 0.30 |
| | 10 | 19,000 to 21,000 | all | 428 | 0 | 0 | 212; 0; 0 | 380; 1,286 | 66,000 | 0.14; 0.32 |
| | 5 | 23,000 | 17,228 | 798 | 28,179; 913 | 0 | 200; 0; 0 | 536; 1,392 | 42,000 | 0.23; 0.28 |

A profiler ran on the national nodes for 8 s after the kill of set 1, and its start took CPU time from them. In their collapse, the nodes of release 0.4.0 had sent 850,000 requests for votes a second.

## Why the targets are missed

These causes are read from counters of one second, profiles and the source. None was confirmed by a change. [A further one](bug-urgent-plans-wait-for-backlog.md), calls to lagging nodes, was later found and fixed.

- **The capacity is not one number.** The same eleven nodes decided 27,600 and, 30 s later, 17,200, while their stolen time rose from 0.09 to 0.23 cores. So the share of 90% cannot be judged on these machines.
  A full national machine had about 1.55 busy cores and 0.2 stolen, of which the node used 1.0. No function stood out in the profiles, and `receiveVote` had about 13% of the deciding step, against 33 to 49% in the collapse.
- **The admitted rate oscillates.** After the kill of set 1 it was 16, 7, 24, 16, 3, 21, 7 and 15 thousand in successive seconds. Three nodes were seconds behind, so only one more could lag.
  After each peak two more were 0.5 to 1.1 s behind, and the windows closed until one had caught up. Those two kept deciding, so this costs more latency than throughput: the backlog's design value is 140.
- **An urgent plan passes the wait for credits, but not that backlog,** because entries are decided in their order. At up to 15,000 a second, closures had a p99 of 146 to 231.
- **An emergency's answer also waits for a read** of the closures that it crosses, for up to 1 s (`VerdictResponses.addCrossedClosures`). Its median was 223 to 248 without an overload, against 126 to 142 for other national flights.
- **Local plans probably wait for a processor,** and some for a national flight in their airspace. The other machines lost up to 2.3 of 4 cores, and the overload raised the median one from 2.2 to 2.7 busy cores. The local median rose by 20 to 40.
- **A slow node may not catch up under load.** The slowest of set 1 decided about 10,000 a second, and was 31 s behind at the end.

**Wrong guess.** I took the first load of set 1 for an ordinary cold start. It had also opened all connections, which is why that set's first overload was harmless.
