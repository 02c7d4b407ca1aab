# Retiring a corridor network exhausted every replica's heap

Reports: rules 1
Status: fixed

An independent tester (a model) of the rules found it. With 365 constraints that each name 1,024 corridors, retiring the network ended
all nodes with an `OutOfMemoryError`, and again at each restart, because the change was committed.

`OverloadFinder` decoded a whole clause for each pair of a clause and a retired corridor, and kept all of them in one list: 4 MiB for
each constraint. The list of violations, the change's dry run and the listing of active constraints decoded the same pairs.

`ClauseIndex.visitAddresses` now passes addresses, and nothing is decoded. The change keeps only the first clause in the order of conflicts, so its verdict
is the same. The list of violations is sliced by corridor.

`ManyConstraintsTest.retirementDecodesNoClause` allocated 210 MB in one step before the fix, and allows 8 MB.

The change still makes one pass over the retired corridors' entries in a single step. No format changes.
