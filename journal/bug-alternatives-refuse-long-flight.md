# Alternatives refused the amendment of a long flight

Reports: third record 2
Status: fixed

An independent tester (a model), area clients, got 400 for the alternatives of a flight that had started over an hour before, although a delay fitted.

**Cause.** The search moved the amendment's passed slots too. Its target does not hold the moved ones, so they were too old.

**Fix.** The moved route of an airborne flight starts in the current slot.

**Test.** `AlternativeSearchTest.movesNoPassedSlotOfAmendment`, which failed before.

**Cost.** None.
