# A closure waits a second for an unrelated undecided plan

Reports: the sweep of costly calls
Status: fixed

`POST /v1/closures` took 925 ms while a large cap in the same partition was being evaluated. A late vote of another shard has the same effect.

**Cause.** The call lists the closure's versions from the store, which ends below the lowest undecided attempt until that is [deferred](deferred-attempts.md), after 0.5 to 1 s.

**Fix.** A waiting lookup publishes its position, and the partition defers the attempts below it after 25 to 50 ms.
That alone would have hidden a concurrent version of the same closure, and left a second freeze. So the lookup still waits, for up to 1 s, for a deferred attempt that has or replaces its label.

**Test.** `HealthyShardTest.delaysLookupOfClosureOnlyForUndecidedPlanWithItsLabel`.

**Cost.** Such a closure defers the plans that are late at that moment, which are then stored out of order.
