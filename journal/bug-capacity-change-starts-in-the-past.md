# After a downtime, a capacity change starts in the past

Reports: rules 15, layout 19, final record 2
Status: fixed

Independent testers (models) of the rules and of configuration changes lowered a capacity after a downtime, before `confirm-time`. The change was
refused because of a flight that had ended hours ago.

A change without `start` holds from the slot of its position, and positions lag after a downtime. Taking the filing time instead would reinterpret
stored changes at replay. So while positions lag, `config airspace` repeats a refused change with the present slot of the service time as `start`. It treats all past starts
as equal when it checks whether the change is already applied.

Test: `ExitCodeClusterTest.capacityChangeStartsAtServiceTimeWhilePositionsLag`. The cost is one more read.

**Open.** A change that a program posts without `start` still holds from its position, as an independent tester (a model) of the core showed. The node cannot add a start, which is part of the id.
`lab/known-bugs/recovery/posted_capacity_change_starts_in_the_past.py` shows it.

**Failed attempt.** In b7f728e2 the node stored a later start outside the id if the change had conflicts. A tester (a model) of that fix set most clocks 3 hours ahead:
a change to capacity 0 was admitted over a future flight, and left its cell open. That is worse than an exclusion, so it is undone, together with its field.
The nodes see the same clocks and logs after a downtime as after such an error, so no verdict is right in both cases until an operator confirms the time.
`config airspace` keeps [that risk](bug-fast-clocks-postpone-capacity-change.md) for a change with conflicts.

## In 0.4.0

Since no verdict is right in both cases, none is given: while positions lag, a new change that has conflicts and no `start` gets 503, which names `confirm-time`.
The command's retry is deleted. Both tests of `test_clocks.py` failed before.
