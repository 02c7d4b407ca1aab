# A cancellation lifted a closure with other permits

Reports: v4 flights 5
Status: fixed

Found by an independent tester (a model). An area was closed with a wrong permit, and again without it. Cancelling the first id opened the area.

Cause: an id named every freeze with nearly its window, whatever its permits. Fix: it names its chain, and another chain only if both began with equal permits and nearly one window, as concurrent requests do.

Test: `RepeatedClosureClusterTest.cancellationKeepsClosureWithOtherPermits`. The tester's script showed the fault on 0.4.0, and passes. No cost.
