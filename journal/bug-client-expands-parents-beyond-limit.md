# The Java client expanded H3 parents beyond the limit of a request

Reports: v7 clients 2
Status: fixed

An independent tester (a model) filed a closure of 4 kB over HTTP: 30 freezes of one parent with 2,401 children. The Java client and `submit` refused the same file with 413, and `permit --revoke` could never change it. The plan that a read returned could not be sent back.

**Cause.** A writer used parents only in a set of over 10,000 cells. The limit of 1 MiB applies to the sum of the sets, and holds about 58,000.

**Fix.** If a plan would list over 50,000 cells, every set is written with parents (`CompactCells.needsParents`). Smaller plans keep their form, so a program that reads them sees no change.
Answers never have parents in reservations, because the Java client of 0.4.0 does not expand them there. So only a request compacts a route, and a flight that lists over 58,000 cells cannot be sent back as it was read; the call `amend` needs no copy.

**Test.** `LargePlanClusterTest.sendsAndReturnsPlansOfManySmallSetsWithinRequestLimit`.

**Cost.** A set of over 10,000 cells is compacted twice when it is written.
