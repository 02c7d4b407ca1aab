# After a restore, `layout change` and `verify` report a lost history

Reports: backup 21, layout 5
Status: fixed

Independent testers (models) of backups and of layout changes found that a restored cluster could not be split or rebalanced for up to 7 days, and
that `verify` failed.

Both commands compute the start of a listing from a time, and a node refuses a position that the restore lost. They now move such a position to the
end of its lost range, which `/v1/cluster` lists.

Tests: `ArchiveTest.rebalancesAfterRestoreThatLostAWeek`, and `VerifyArchiveTest`, whose restore now loses five days. There is no cost.
