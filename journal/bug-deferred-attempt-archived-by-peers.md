# A returning node waits for ever for a deferred attempt that its peers have archived

Reports: third ops leads
Status: fixed

An independent tester (a model) suspected it from the code, and a simulator schedule confirmed it.

**Cause.** Peers do not answer for a removed plan. A node learns that its store is too old only from a snapshot chunk, and one whose log caught up requested none.

**Fix.** While a deferred attempt is old enough to be archived, the partition requests a chunk every 5 s. If the peer has archived the attempt, the node sets its stores aside
like any node that missed archived plans.

**Test.** `RetentionScheduleTest.nodeWhoseDeferredAttemptIsArchivedDiscardsItsStore` failed before.
