# After a downtime, a capacity change starts in the past

Reports: rules 15, layout 19, final record 2
Status: fixed

Independent testers (models) of the rules and of configuration changes lowered a capacity after a downtime, before `confirm-time`. The change was
refused because of a flight that had ended hours ago.

A change without `start` holds from the slot of its position, and positions lag after a downtime. Taking the filing time instead would reinterpret
stored changes at replay. So while positions lag, `config airspace` states the present slot of the service time as `start`. It treats all past starts
as equal when it checks whether the change is already applied.

Test: `ExitCodeClusterTest.capacityChangeStartsAtServiceTimeWhilePositionsLag`. The cost is one more read.

**Posted changes.** An independent tester (a model) of the core showed the same for a change that a program posts without `start`. While positions lag, `ChangeStartResolver` now reads the change's violations.
If there are any, it stores their end, or the present slot if that is earlier, as `effective_start`, outside the id. Stored changes have none, and keep their meaning.

Always storing the service time was rejected. A cluster cannot tell a downtime from clocks that are ahead, and a change without conflicts would then not bind until the wrong time.

Tests: `posted_capacity_change_starts_in_the_past.py`, which failed before, and `capacity_change_starts_after_last_conflict.py` in `lab/known-bugs/recovery`, and `EffectiveStartTest`.

Cost: one more read while positions lag, and one more optional field in format 3. If most clocks are wrongly ahead, a change is admitted and starts after the conflicting flights that seem to have ended, where it was excluded before.
