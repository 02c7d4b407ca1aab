# The checks of a first start refuse two valid cases after an upgrade

Reports: recovery retest 7, recovery retest 8
Status: open

An independent tester (a model) of the recovery fixes found both. Each is a regression of those fixes, and loses no data. No fix was tried.

- A change with `--partitions` or `--rebalance` that 0.2.0 began has no `layout-change.json`, so its repetition counts as another change. By the code, it continues without those options.
- A cluster that 0.1.0 restored, but that never started, has stores and no log. That now counts as lost data. Restoring the backup again works.
