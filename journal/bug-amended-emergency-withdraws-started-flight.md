# `submit --preempt` of an amendment withdraws a flight that has started

Reports: clients 4
Status: fixed

An independent tester (a model) of the clients delayed the submission by 3 s. The flight in the way started meanwhile, got a clearance,
and was withdrawn.

The command omitted `unless_started` if the emergency had targets of its own, which may have started. It now always sets it, and lists
those targets in `unless_started_except`. Exempting all of the filer's own plans would have changed `unless_started` for operators.

Test: `PreemptionClusterTest.amendmentOfStartedFlightSparesTargetThatStartsMeanwhile`.

Cost: a new field of plans, in data format 3.
