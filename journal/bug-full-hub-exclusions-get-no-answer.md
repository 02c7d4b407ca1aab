# Exclusions at a full hub get no answer, and fill the heap

Reports: v4 limits 2
Status: partly fixed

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

**Still open.** Each exclusion still computes, stores and sends a core of 2,000 ids, and admission charges it as a small plan.

**Test.** `CoordinatorTest.readsEachMemberOfRepeatedLargeCoreOnce` and `acknowledgesExclusionWhoseCoreIsNotReadInTime`.

**Cost.** Up to 65,536 cached members for each worker thread, about 10 MB by calculation.
