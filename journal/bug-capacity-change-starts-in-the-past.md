# After a downtime, a capacity change starts in the past

Reports: rules 15, layout 19
Status: fixed

Independent testers (models) of the rules and of configuration changes lowered a capacity after a downtime, before `confirm-time`. The change was
refused because of a flight that had ended hours ago.

A change without `start` holds from the slot of its position, and positions lag after a downtime. Taking the filing time instead would reinterpret
stored changes at replay. So while positions lag, `config airspace` states the present slot of the service time as `start`. It treats all past starts
as equal when it checks whether the change is already applied. A change that a program posts without `start` still holds from its position.

Test: `ExitCodeClusterTest.capacityChangeStartsAtServiceTimeWhilePositionsLag`. The cost is one more read.
