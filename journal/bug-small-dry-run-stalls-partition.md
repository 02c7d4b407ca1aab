# A small dry run under a hard corridor formula stops other operators' plans

Reports: v5 record 3
Status: fixed

An independent tester (a model) sent one dry run at a time, of a one-minute flight under the formula of [the crash](bug-hard-formula-exhausts-heap.md). Another operator's plans elsewhere then waited for seconds.

**Cause.** A dry run was sliced only if its *plan* was large. A small one ran for up to 2 s in one step of the deciding thread, although its cost depends on the formula.

**Fix.** Every corridor search pauses after one slice. A small dry run that pauses so is started again as a large read, which gets a fifth of the thread. Such dry runs may fill half of that queue, and then get 429.
Slicing every dry run that touches a corridor was rejected: `max_delay_seconds` runs one for most flights, and they would all queue behind their operator's heavy reads.

**Result.** Beside those dry runs, 150 of 150 plans were answered, with a median of 0.08 s and a maximum of 0.12 s, as on the idle node.

**Test.** `CorridorBoundTest.pausesSmallDryRunInLongSearch`. The tester's script shows the stall on 0.4.0.

**Cost.** Such a dry run gets 503 after 5 s, where it got 503 after 2 s. Its search is shared, so a repetition continues it.
