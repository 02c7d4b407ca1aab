# The store's thread starves on a full processor

Reports: v4 limits
Status: fixed

An independent tester (a model) of the limits found it. A node with one full processor stopped serving with `the store of partition N has stalled`.

The store's and the compaction's threads had the compiler's priority, nice 10, which is a weight of 110 against 1,024. Beside two to four runnable threads they got 5 to 2.6% of the processor. But the store takes 8 to 10% of a node's
CPU time [at any rate](time-table.md#what-the-machines-did), and unlike compilation that work cannot be postponed.

They now have nice 3, a weight of 526, and get 20 to 11%. They keep `SCHED_BATCH`, so they preempt no other thread. An unprivileged process cannot raise a priority again, so it cannot follow the backlog.

`ThreadPrioritiesTest` checks the priority. The shares are calculated; the stall was not reproduced. The cost is that a checkpoint takes up to a third of a processor from a deciding thread that shares it, where it took a tenth.
