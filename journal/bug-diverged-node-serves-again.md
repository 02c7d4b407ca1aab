# A diverged node serves again after a restart

Reports: recovery 8, recovery retest 5
Status: fixed

An independent tester (a model) of recovery found it. After a restart, a diverged node gave wrong verdicts until a majority had compared digests again, which never happens with one of three nodes down.

The divergence was known only in memory. The store now gets `diverged.txt` before the partition stops, and a partition with that file neither serves, votes for other shards nor sends
snapshots. A rewind keeps the file, and the commands for stopped clusters skip the store. The log stays in use, because it may hold the last copy of a plan.

`ReplicaScheduleTest.stopsServingAfterDivergence` and `DataDirectoryTest.keepsDivergenceOfStore` show it. A restart no longer clears the condition.
