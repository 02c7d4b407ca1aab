# A full part cannot be shifted by a fraction of a slot

Reports: last tools 5
Status: fixed

An independent tester (a model) of the commands imported a split flight and ran `amend --shift-s=90` with slots of 60 s. It exited with 1 and named only the limit of 10,000 triples.
By then it had moved the short last part and moved it back, so another plan could have taken that part's airspace in between.

**Cause.** `import` fills each part to the limit with whole slots. After such a shift each reservation overlaps one more slot. The dry run ignores an invalid amendment.

**Fix.** `FlightChange.createShiftStep` checks the limit before any amendment is filed. The message names the part and the slot length.

**Test.** `ShiftHistoryClusterTest.shiftAboveTripleLimitAmendsNoPart` failed before.

**Open in 0.3.0.** The shift is still refused. The limit is part of the interface, and a rounded shift would leave some of the route unreserved. A complete fix must split the flight again
into more parts, with an undo and a safe repetition; that was not attempted. Script: `lab/known-bugs/clients/shift_of_full_part_exceeds_limit.py`.

**Fix in 0.4.0.** The limits count durations, so no shift changes the size of a plan. Tests: `AmendmentClusterTest.flightAtLimitOf*`. See [the amend call](amend-call.md).
