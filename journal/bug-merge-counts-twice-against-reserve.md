# A running merge counts twice against the disk reserve

Reports: v4 leads 16
Status: fixed

An independent tester (a model) got 429 during a merge of id runs, although the disk had its reserve.

**Cause.** The reserve was the size of `index/`. A merge's output therefore lowered the free space and raised the reserve, which exists for that very output.

**Fix.** The store reports the size of its live tables and runs. Whatever else `index/` holds is taken off the reserve. Omitting only `*.tmp`, as the tester suggested, would have missed RocksDB's compactions, and still counted the output once.

**Test.** `DiskSpaceTest.outputOfRunningMergeCountsOnce`. The tester's script showed the bug on 0.4.0.
