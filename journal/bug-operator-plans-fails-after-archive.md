# `operator plans` fails after any archive

Reports: backup 16, layout 4
Status: fixed

Independent testers (models) of backups and of layout changes found that `operator plans --withdraw` failed with "the listing reaches into the
archive", and left the operator's constraints active.

Its scan starts at the first position and lacked `retained=true`. An archive keeps every plan that has not ended, so the scan now asks only for the
retained plans.

Test: `ArchiveTest.withdrawsConstraintOfOperatorAfterArchive`. There is no cost.
