# A file that returns EIO stops every start

Reports: recovery 11
Status: open

An independent tester (a model) of recovery found it. `LoadedReplica.load` sets data aside only for `CorruptDataException`, so after a bad sector the node exits at each start until an operator gives it a new directory.

No fix was tried. EIO can be transient, and treating it as corruption would set an intact log aside, as in bug-archive-discards-log.md. A safe fix would set aside only the stores, and only after repeated failures.
