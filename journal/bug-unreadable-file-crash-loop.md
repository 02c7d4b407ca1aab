# A file that returns EIO stops every start

Reports: recovery 11
Status: fixed

An independent tester (a model) of recovery found it. `LoadedReplica.load` set data aside only for `CorruptDataException`, so after a bad sector the node exited at each start until an operator gave it a new directory.

After an I/O error in the load, the node now reads every file of its state. One that opens, but fails three reads a second apart, counts as corrupt. A transient error, a missing permission or a disk that also refuses
the rename still ends the start with the data in place.

`lab/known-bugs/run.py unreadable-file` failed before. It passes for `plans.blocks` and for a log segment. A start that fails for another reason now first reads the whole state, which was not timed.
A read error in a running node still only ends it.
