# `--capacities-from` refuses the airspace file after a change of the default noise

Reports: third ops 3
Status: fixed

An independent tester (a model), area operations, lowered `default_noise_db` and then changed the file's capacity. The command said that more than capacities differed.

**Cause.** It also compared `earlier_noise_defaults`, which `reconfigure` adds.

**Fix.** The comparison ignores them.

**Test.** `CapacityDifferenceTest` failed before.
