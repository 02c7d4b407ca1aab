# An id of only zeros in an annotation breaks backups

Reports: flights 5
Status: fixed

An independent tester (a model) of our fix for preemptions filed a flight with such an id in `preemption_targets`. Backups, `close-area` and
`submit --preempt` then failed. No release had this bug.

No node looks those ids up, so the plan was admitted. Answers print that id as `redacted`, which no client reads back in a plan.
`PlanValidator` now refuses it in every such list.

Test: `AirborneFlightTest.refusesIdsThatCouldNotBeReadBack`. Cost: none.
