# After a restore, `archive` refuses its own directory

Reports: backup 18
Status: fixed

An independent tester (a model) of backups archived twice after a backup, and restored it. The second file was then refused for good: "does not
continue this cluster's archive".

The check compared the whole base, with the position and the cutoff of the earlier change, which differ when that change is repeated. It now compares
the summary, and takes the kept plans from the cluster. Every later plan of the file must be the cluster's, and the nodes compare the digest as
before.

Test: `ArchiveTest.restoredClusterCommitsTheFilesOfItsPredecessor`. Each verification also lists the kept plans.
