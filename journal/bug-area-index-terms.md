# An area read with a distant end exhausts the heap

Reports: review R1
Status: fixed

An independent tester (a model) found it, in the design review. An occupancy read of 10,000 cells in separate zones until 2199 ended the node with an
`OutOfMemoryError` once it fell back to the stores. With 29 days it stalled the reader thread instead.

`FilterRules.listAreaTerms` built one index term for each zone and day, and each term is one seek for every page.

Above 8,192 terms, the days after the booking horizon are now left out. If the terms are still too many, `PageScanner` scans the plans that end after the
window's start, in its usual bounded pages. So the read is answered and needs no new limit. A page of an area also ends after 50 ms of matching. Active
plans, closures, orders and certificates use the same path.

`SnapshotReader.listActivePositions` and `mayBeClosed`, which the review also names, are unchanged: one call covers one slice of an area, and is linear in
the index entries of that slice. What multiplied them was the number of reads in a step, so `WaitingReads` now ends its retries after 20 ms.

Test: `CoordinatorTest.listsAreaOfManyZonesAndDaysWithBoundedTerms`.

Cost: such a read takes time in proportion to all live plans of the partitions, not only those of the area.
