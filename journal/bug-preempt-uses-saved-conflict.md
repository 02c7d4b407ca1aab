# `submit --preempt` loops for ever, or withdraws a flight without need

Reports: clients 2, clients 3, record 6
Status: fixed

An independent tester (a model) of the clients submitted an emergency, which was excluded, cancelled a flight in its way, and ran
`submit --preempt`. The command never ended, or withdrew a flight although the emergency fitted.

The dry run without targets was the saved plan, so it repeated the old conflict. `PreemptionSearch` now runs with a `retry_count` that
no run saves, remembers the targets that the cluster rejected, and has a bounded number of steps.

Test: `PreemptionClusterTest.ignoresSavedConflictOnceEmergencyFits`.

Cost: a new field of plans, in data format 3. It also replaces the suffix "(attempt 2)", which hid a plan from `cancel --reference`,
as another tester found.
