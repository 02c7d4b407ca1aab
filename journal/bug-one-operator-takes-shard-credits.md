# One operator's crossing plans get another's refused

Reports: K21, lead L2
Status: fixed

A review found it by reading. At a full shard, a small operator lost the same share of its plans as the one that caused the overload, and one operator's emergencies or cancellations stopped all other flights.

**Cause.** Plans waited for credits in two first-in, first-out queues for all operators. The replica also defined urgency itself: every amendment used the reserve, and the limits on waiting and deferred plans had no reserve.

**Fix.** [Fair queueing with a guaranteed share](shard-fairness.md). The gate, the credits and the inboxes use `PlanPriority`. The operators' shares need cluster version 6, as the credits do.

**Tests.** `OverloadedShardTest.decidesAllPlansOfSmallOperator`, `dividesCapacityEquallyBetweenLargeOperators` and `decidesOtherOperatorsPlansWhileEmergenciesExhaustReserve`, and `WorkerInboxTest.deliversEmergencyBeforeBacklogOfOrdinaryPlans`.

**Cost.** An amendment on the ground is now an ordinary plan. A grant has one more number. While plans wait, each new one takes a hash of its operator and a lookup.
