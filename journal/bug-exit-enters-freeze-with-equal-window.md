# An exit enters an older freeze if a later closure has the same window

Reports: retest rules 1
Status: fixed

An independent tester (a model) of the rules found this wrong admission. An older freeze excluded a diversion. The authority then filed a larger closure with the same window,
which also covered the aircraft, and the diversion was admitted. No release has it.

**Cause.** `ExitResolver` identified an unsplit closure by its cells on the new route. Both closures had the same ones there, and counted as one.

**Fix.** The closure's identity includes a digest of all cells that its plan freezes with the same terms and layers. Retaining the cells would take memory without a bound.
A first version used one digest for each freeze. Another tester (a model) showed that two overlapping freezes of one plan then blocked an exit: `overlapping_freezes_block_exit.py`.
A second version ignored terms and layers, and a third tester (a model) got a wrong admission from it: `exit_enters_freeze_with_equal_cell_union.py`. The present one is that tester's suggestion, and had no further tester.

**Test.** `lab/known-bugs/clients/exit_enters_freeze_with_equal_window.py` failed before.

**Cost.** One digest for each closure on an exit's route; not measured.
