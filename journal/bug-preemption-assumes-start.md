# A preemption takes an unknown start for a started flight

Reports: none
Status: fixed

A model suspected it from reading `PreemptionSearch`, and a test confirmed it. If no node could read an earlier plan of the flight in the way, `submit --preempt` counted that flight as started.
It reported the emergency as excluded, with exit code 3, although a later run would admit it.

The search still tries the other flights of the conflict. If none can be replaced and a start is unknown, it now fails as unavailable and names the flight.

Test: `SplitFlightClusterTest.preemptionGivesNoVerdictWhileStartIsUnknown`, which failed before the fix. Cost: none.
