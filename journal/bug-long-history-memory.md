# A long history exhausted the heap at a start, in a catch-up and in a layout change

Reports: assumptions 1, assumptions 2, assumptions 3
Status: fixed

An independent tester (a model) of long histories found all three. A node with one old standing freeze and 4.4 million cancelled flights never started again.
A returning node, and all nodes of a layout change, ran out of memory on two days of flights that had all ended.

**Start.** `LivePlanScanner` read every replacement between the first and the last live plan of a task. It now looks up the live plans' positions only.
A task is also limited by its bytes and not by its blocks, one of which can hold a plan of a megabyte.

**Copies.** The index freed 256 slots of an ended period in each call, and a copy made one call for thousands of plans. Each call now also frees in proportion to the
entries added since the last. A copy reclaims memory after each batch of about 1,000 entries. The compaction of cancelled bookings had the same fixed budget, and a copy
now advances it in proportion too.

Not indexing plans that have ended by the present was rejected: a copy can stop at any position, and the node then evaluates from there. So a copy
needs the memory that the history needed at its peak.

| test, before the fix | short history | ten times as long |
|---|---|---|
| `LongStoreTest`, allocated by a start | 1.8 MB | 15 MB |
| `LongHistoryTest`, index after copying ended flights | 29 MB | 264 MB |
| the same with cancelled bookings | 8.5 MB | 97 MB |

Each now requires less than 1.5 times the short history's figure. The cost for the speed of a start or a copy was not measured.
