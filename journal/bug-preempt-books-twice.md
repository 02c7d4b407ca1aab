# A repeated `submit --preempt` books the emergency twice

Reports: clients 33, clients 18
Status: fixed

An independent tester (a model) of the clients delayed one run's submission until a second run had ended, and cancelled a flight in
between. The runs chose different targets, and both plans were admitted. The lookup that should have prevented this also made the
command fail during another shard's outage.

Targets are part of the id, and no lookup sees an attempt on its way. A run now first files the emergency without targets, with its choice
in `preemption_targets`, which the id omits. If that plan is excluded, every run files the targets of the one saved copy. It chooses again
only once that plan is excluded or can no longer be filed. All these plans are read by id, from the emergency's own shard.

Tests: `PreemptionClusterTest.booksOnceIfPlanWithTargetsArrivesAfterNextRun` and `booksOnceIfPlanWithoutTargetsArrivesAfterNextRun`.

Cost: data format 3. A preemption saves one excluded plan more, and takes more round trips (unmeasured). A run after exit code 4 completes
the earlier run's choice, even if a flight has been cancelled since: that plan may still arrive.
