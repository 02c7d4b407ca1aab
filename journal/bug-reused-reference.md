# One lookup of a reused reference stalled the reader thread

Reports: assumptions 9
Status: fixed

An independent tester (a model) of long histories found it. With 6 million plans under one reference, a lookup took 4 to 8 s, and the health check failed meanwhile.

A lookup used the index of ids, which is not in position order, so each page read all ids of the reference.

It now reads at most 4,096 ids. Beyond that it uses a new term, which is in position order. References share 4,096 such terms, because a term for each
would add a key for every plan of the rush to each checkpoint. The operator's term would have needed no new key, but a lookup would then have
paged through all of a large operator's plans.

`LongStoreTest.lookupOfReusedReferenceStaysFlatWhenHistoryGrowsTenfold` covers a new store and an upgraded one. Before the fix, a lookup among 100,000 plans
allocated 14 MB, and among 10,000 about 2 MB.

The stored format changes. A store of format 2 gets the terms from its ids when it first opens, which lengthens that start. At low rates each plan takes one more key of 17 bytes.
