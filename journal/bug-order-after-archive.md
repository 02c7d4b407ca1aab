# After any archive, `skyway order` failed for every range

Reports: backup 17
Status: fixed

An independent tester (a model) of maintenance found it. The command read all plans below its range, and that listing reached into the archive.

It now reads the retained plans. It still fails where an archived plan could add an edge: if a window of the range starts before the cutoff, or a plan was
excluded for an archived target.

`ArchiveTest.ordersOnlyPlansThatNoArchivedPlanCanAffect` failed before the fix. The command makes one more request.
