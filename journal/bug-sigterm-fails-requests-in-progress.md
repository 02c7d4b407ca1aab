# SIGTERM failed requests that had a further step

Reports: third record 9
Status: fixed

An independent tester (a model), area clients, got 503 or 504 for 7 of 10 delayed flights that it had sent before the signal.

**Cause.** From the start of the drain, the node refused each call to its replica, also the later calls of a request in progress.

**Fix.** Admission control refuses new requests. The replica takes calls until the drain ends.

**Test.** `lab/known-bugs/run.py sigterm-fails-requests-in-progress`, which failed before.

**Cost.** A stop waits for such requests, within its 15 s.
