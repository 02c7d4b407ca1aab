# The repair of an invalid polygon dropped its interior

Reports: files 1
Status: fixed

Found by an independent tester (a model) of the importers. A polygon that listed its hole before its outline closed 58 of 165 cells with exit code 0,
and a flight inside was admitted.

Cause: JTS's `GeometryFixer` subtracts each later ring that intersects the first.

Fix: a later ring is a hole only if it is simple, the first covers it and shares no edge with it, and no larger hole overlaps it. Every other ring
is an area. A first version also subtracted self-crossing rings, and failed `ConservativeCoverTest`'s comparison with the even-odd rule.

Test: `CompleteClosureTest.closesTheInteriorOfEachRingThatIsNoHole`. Cost: a hole that crosses or follows the outline is now closed.
