# A Java submission takes twice its timeout

Reports: clients 22
Status: fixed

An independent tester (a model), area clients, saw a submission take 58 s with the timeout of 30 s, without a majority and with more than 256 in flight.

**Cause.** The wait for a permit, the request and each read of a pending verdict started a timeout of their own.

**Fix.** One deadline starts with the call, and covers all three.

**Test.** `ClientOutcomeTest.countsWaitForPermitAndVerdictTowardTimeout`, which failed before.

**Cost.** A submission that waited long for its permit has less time for retries.
