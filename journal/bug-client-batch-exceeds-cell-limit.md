# The Java client built a batch above the limit of cells

Reports: v8 users 5
Status: fixed

An independent tester (a model) passed four flights of 52,822 cells each to `submitFlights`. The node refused the whole batch, which may list 200,000.

**Cause.** The client limited only a batch's bytes. Those implied the limit of cells until [large flights were written with parents](bug-client-expands-parents-beyond-limit.md).

**Fix.** The client and the node count the cells with one function, `FlightBatchAnswer.countCells`.

**Test.** `SubmissionLimitsTest.dividesBatchAtLimitOfCells`.
