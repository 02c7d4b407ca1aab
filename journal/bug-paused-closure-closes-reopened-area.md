# A request in a paused node closed a reopened area

Reports: v4 history 5, K9
Status: fixed

Found by an independent tester (a model). A node paused for under 4 s between a closure's read and its filing, while the client closed and reopened the area elsewhere.

Cause: the plan could get a position up to 5 s after its read. Fix: [a lease that other requests wait for](closure-leases.md).

Tests: `ClosureFilingTest.requestThatPausesAfterItsReadDoesNotCloseAReopenedArea` and `RepeatedClosureClusterTest.reopeningFollowsTheLeasesOfConcurrentRequests`. The tester's script showed the fault on 0.4.0, and passes its 12 rounds.

Cost: a reopening waits until a first closure is 250 ms old. [Two cases stay](bug-slow-closure-closes-reopened-area.md).
