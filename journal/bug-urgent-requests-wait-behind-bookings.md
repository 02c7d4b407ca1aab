# Emergencies and diversions wait behind their operator's bookings

Reports: v4 limits 6; K21
Status: fixed

An independent tester (a model) sent 3,000 flights by coordinates a second. The same operator's emergencies and diversions in the air took 11 to 13 s, and about 40% got 429.
A reviewer had read the opposite fault: a flight that was booked to begin now gave priority to any amendment, even one to the next day.

**Cause.** Only admission knew of urgency. Conversions waited in one queue of the operator. Admission looked only at the start of an amendment's route.

**Fix.** [One definition](charged-work.md), `PlanPriority`, and a second account for each operator's urgent requests.

**Result.** In the tester's script, with three nodes and the load on four cores, 22 of 40 emergencies and 6 of 40 diversions got 429 before the fix, and the others took 3.2 s. After it, all were answered, in 70 ms at the median. These are single runs.

**Test.** `UrgentRequestTest`, `PlanPriorityTest`, `WriteSummaryTest` and `AdmissionPolicyTest.startsUrgentRequestAtOnceAfterCostlyPlanOfItsOperator`.

**Cost.** A cap that closes nothing no longer goes first. Neither does the amendment of a mission that pauses for over 30 minutes, or lasts over 12 more hours.
