# `archive` fails for good after the default noise level is lowered

Reports: backup 1
Status: fixed

An independent tester (a model) of backups lowered `default_noise_db`. Every later `archive` failed with "has other content for plan".

The command recomputed each id under the present default, but an id omits the level that was the default at its filing. It now uses
`PlanCodec.matchesId`, as `verify` does.

Test: `ArchiveTest.archivesPlansWhoseIdsHaveAnEarlierDefaultNoise`. There is no cost.
