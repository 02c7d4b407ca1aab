# After a killed `archive`, an inquiry lists a withdrawn flight as active

Reports: none
Status: fixed

Found by reading. A flight was withdrawn after `archive` had written its file, and the command was killed after its commit.

**Cause.** Only the end of that run, or the next run, [adds such replacements](bug-repeated-archive.md) to the file. The inquiry trusted the file once the cluster had removed the plan.

**Fix.** For a committed file that `.pending` names, the inquiry takes the replacements from the cluster's stubs, as the next run will. A copy of the file needs `.pending` beside it until then.

**Test.** `RepeatedArchiveTest.inquiryShowsWithdrawalDuringRunThatWasKilledAfterItsCommit` failed before.

**Cost** (unmeasured). Such an inquiry also reads the stubs of that file's plans.
