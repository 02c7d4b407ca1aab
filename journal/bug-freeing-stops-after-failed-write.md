# After one failed write, a node never freed its archived plans

Reports: later ops 3
Status: fixed

An independent tester (a model) of the operator's tools filled the disk for a few seconds while a node freed archived plans. The node kept serving, but a repeated `archive` waited for it until `--wait-minutes`.

`SpaceReclaimer` only logged a failure, and its thread then refused all later work until a restart. It now repeats the step every 5 s, and ends the node if it finds damage.
`StorePruningTest.repeatsFreeingAfterFailedWrite` failed before the fix. Another tester then showed that RocksDB refuses all writes after one EIO in the stubs, so the node now opens that
database again (`lab/known-bugs/run.py freeing-stops-after-failed-write`).

The tester also read two related faults in the code. Holes were punched by the store's latest range, which might not be durable yet; they now follow the durable one, which has no test.
And nothing deleted the partial file of a killed `archive`; the next run does (`ArchiveTest`).

After the restore of an older backup, `archive` still refuses a file with plans that the cluster has lost, because that file is their last copy. The message now says how to continue.
