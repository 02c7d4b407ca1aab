# Repeated capacity changes exhausted every node's heap

Reports: third core 1
Status: fixed

An independent tester (a model), area core, changed the capacity of the same 49,000 cells 51 times. All nodes, with 1 GiB each, ran out of memory, and again at each start. The last change had taken 9 s.

**Cause.** Each partition kept a hash table of every change's cells and a list of every cell's changes, and built all of them anew at each change. Each read of a past area built them too.

**Fix.** Cells with the same changes share one list, a change extends the previous index, and a change's own table exists only while it is evaluated. What remains is 8 bytes for each cell of each
change in each partition. `ChangeBudget` refuses a large change before that fills the heap.

**Test.** `SmallHeapTest.admitsManyLargeCapacityChanges` ran out of memory before; `ChangeBudgetTest` covers the refusal. The tester's script then passed, and its 80th change took 0.14 s.

**Cost.** That refusal lasts until the heap is raised.
