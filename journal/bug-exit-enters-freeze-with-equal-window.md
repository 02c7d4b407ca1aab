# An exit enters an older freeze if a later closure has the same window

Reports: retest rules 1
Status: fixed

An independent tester (a model) of the rules found this wrong admission. An older freeze excluded a diversion. The authority then filed a larger closure with the same window,
which also covered the aircraft, and the diversion was admitted. No release has it.

**Cause.** `ExitResolver` identified an unsplit closure by its cells on the new route. Both closures had the same ones there, and counted as one.

**Fix.** It identifies the closure by a digest of all its cells. Retaining the cells would take memory without a bound.

**Test.** `lab/known-bugs/clients/exit_enters_freeze_with_equal_window.py` failed before.

**Cost.** One digest for each freeze on an exit's route; not measured.
