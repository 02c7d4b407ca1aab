# A node that missed an archive discards its intact log

Reports: backup 22
Status: fixed

An independent tester (a model) of backups and archives found it. The returning node moved all its state to `corrupt-1`. After one more lost disk the cluster waited for ever.

A store that ends inside the archive was marked corrupt, and corruption sets the log aside too, with its witness mark.

Only the stores now move, to `before-archive-N`. The log's entries continue the old stores, so the node records the archive's end beside the log, and decides nothing
until its copy has reached that position.

`DataDirectoryTest.setsOutdatedStoresAsideAndKeepsLog` and `RetentionScheduleTest.nodeThatMissedArchivedPlansServesOnlyWithNewStores` show it. The data directory gains one file.
