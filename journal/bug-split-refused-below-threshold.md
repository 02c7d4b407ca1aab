# A split was refused below the manual's threshold

Reports: v5 operations 8
Status: open

Found by an independent tester (a model) of the operator's tools. The manual said to add shards before the index passes 80% of its limit, but at 75% a split of one shard into two was refused.

A node that stays holds both indexes. From N to M shards it needs 1 + N/M times its index, so the change fits up to M/(N + M) of the limit: 80% for four times as many shards, 67% for twice as many, and just over 50% for one more.

The refusal is right. At 80%, a doubling would need 120% of the limit, which is almost the whole heap, and [such a copy has ended nodes](bug-layout-space.md). So only the manual and the alert's advice changed: they now state
which splits fit. The tester's script still shows the refusal. A successor that builds its index only at the switch would lift the limit, but would stop the service for that time; it was not built.
