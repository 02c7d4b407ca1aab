# Exclusions at a full hub get no answer, and fill the heap

Reports: v4 limits 2
Status: fixed

An independent tester (a model) filled a cell of capacity 2,000, and sent 1,000 more flights a second for it. None got a verdict in 100 s, the heap reached 2.8 GB, and 23 to 60% of another operator's plans failed.

**Cause.** To redact a core, the node read each of its 2,000 members, for every exclusion. The reads of all requests took turns in batches of 32, so none finished. They had no deadline, and outlived their clients.

| option | assessment |
|---|---|
| let the engine mark other operators' members by the hash in its rows | Two operators' hashes can collide, which would disclose an id. It also changes the votes between nodes |
| redact the whole of a large core | It hides the operator's own flights, against the contract |
| **keep each member's operator, for cores above 32 members** | Chosen. A saved plan's operator never changes. Small cores, as in the rush, skip the cache |

An inspection that has not finished at the request's `wait_ms`, taken as 1 to 10 s, now answers 202 and ends.

**Result.** In the tester's script, with three nodes and the load on three shared cores, all 100,000 flights were answered: 79,395 verdicts, 16,177 times 429 and 4,428 times 503. Memory stayed below 1.5 GB.
The script still failed, at exactly its limit of 5 failed health checks, and 38 of the other operator's 500 plans got 503.

**Second fix.** Each exclusion still computed, stored and sent a core of 2,000 ids, and was charged as a small plan. It is now charged for its core, and the operator's next plans in that zone take turns in
[the window of costly plans](charged-work.md). The first burst had also read the core once for each exclusion, because none had finished; they now share those reads.

| single runs of the script, on four cores | verdicts | the other operator's failures, of 500 | failed health checks | memory, MiB |
|---|---|---|---|---|
| before | 58,047 | 14 | 11 | 2,299 |
| the window only, while other work overloaded the machine | 20,982 | 33 | 6 | 1,336 |
| both | 48,819 | 2 | 0 | 1,268 |

**Test.** `CoordinatorTest.readsEachMemberOfRepeatedLargeCoreOnce`, `acknowledgesExclusionWhoseCoreIsNotReadInTime` and `sharesReadsOfLargeCoreAmongConcurrentExclusions`; `CoreCostPredictorTest` and `LargePlanQueueTest`.

**Cost.** Up to 65,536 cached members for each worker thread, about 10 MB by calculation.
