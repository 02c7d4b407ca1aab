# Fixes of F3548 envelopes, references and GPX outlines left areas open

Reports: imports retest 2 to 8, amend 7, amend 8
Status: fixed

An independent tester (a model), area imports, checked those fixes. They had caused all of these but 6 and 8.

| report | how it showed | cause and fix |
|---|---|---|
| 2 | An exit passed another zone's freeze. | Two split zones with one `--reference` had the same labels. The second is now numbered. |
| 3, 4 | A constraint became part of a flight, and five aircraft one plan. | Every volume below the outermost `ordinal` was merged. Now an element must wrap exactly one volume of its own role, and no `operational_intent`. |
| 5 | A constraint's outline was skipped as a centre line. | Lines are now skipped only in a file without closures. |
| 6 | Two opposite laps in one ring left its centre open, in every format. A GPX `wpt` outside all outlines was skipped. | The repair used winding numbers, and now takes every enclosed face. A `wpt` is a point as in the other formats. |
| 7 | Ten holds without a position took 28 cells. | Their default radii added up. For a probable rotorcraft they no longer do. |
| 8 | A closure's page omitted a flight that had left earlier in the present slot. | The page now starts at that slot. |

**Test.** Six methods of `CompleteClosureTest`, `MissionCoverTest`, `PlanLabelsTest` and `Volume4dLayoutTest` failed before. Report 8 depends on the time within a slot, and was checked only with the tester's script.

**Retest.** A further tester showed that the fix of report 6 also closed a hole that one ring reaches by a cut line. `KeyholeRings` now splits a ring at its repeated vertices. The loops are holes only if
they wind against the outline, lie inside it without touching it, and each have at most 80% of its area, which tells them from a second lap. Any other ring is closed whole.
`CompleteClosureTest.omitsOnlyHoleOfOppositeWindingBehindCutLine` failed before.

A third tester merged numbered intents again, with other spellings of their field (`Volume4dLayoutTest.keepsNumberedIntentsSeparateInOtherSpellings`, which failed before).

**Cost.** The cells of the cut line are closed too.

The warning for an invalid polygon said that all enclosed areas are used. It now excepts the holes.
