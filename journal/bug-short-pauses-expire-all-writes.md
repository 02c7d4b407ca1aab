# Recurring stalls of 1.3 s make every node refuse all writes

Reports: v6 record 5
Status: fixed

An independent tester (a model) stalled each of three nodes for 1.3 s once in 12 s, under a load of two plans of 11 KB a second. After 45 s every write got 503, and every node was unhealthy, for as long as the stalls recurred.

**Cause.** `PauseDetector`, new in this release, kept the first pause's start while the sockets might be undrained, and each further pause restarted the limit on that. A read of over 8 KiB counts as undrained input.

**Fix.** Each pause expires by itself, after 17 s in which the process ran. Tracking each connection was rejected, because requests also wait in connections that have not been accepted.

**Test.** `PauseDetectorTest.forgetsEachOfRecurringPausesAfterItsOwnDrain` failed without the fix. The tester's script passes.
