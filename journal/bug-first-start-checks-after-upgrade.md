# The checks of a first start refuse two valid cases after an upgrade

Reports: recovery retest 7, recovery retest 8
Status: fixed

An independent tester (a model) of the recovery fixes found both. Each is a regression of those fixes, and loses no data.

- A change with `--partitions` or `--rebalance` that 0.2.0 began has no `layout-change.json`, so its repetition counted as another change.
- A cluster that 0.1.0 restored, but that never started, has stores and no log. That counted as lost data.

Without a record, the command now compares the options with the successor's shard map. One shard can get fewer partitions than requested, which a first version missed.

A directory of format 1 with an empty log counts as restored if its stores end before the directory was created, which the comment in `identity.properties` records. A group that has run stores later positions.
The upgrade keeps that time as a property. A directory that 0.2.0 has already opened has lost the comment.

`lab/known-bugs/run.py first-start-checks` runs both scripts, which failed before. `FormatFixtureTest.format1DirectoryWithEmptiedLogIsNoRestoredOne` shows that an emptied log is still a loss.
