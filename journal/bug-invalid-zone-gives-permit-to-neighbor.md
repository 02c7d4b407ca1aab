# While a zone is invalid, its permit passes to a neighbour with its name

Reports: v6 tools 7
Status: partly fixed

An independent tester (a model) made one zone invalid, and added another with its name that shared a few border cells. The new zone was closed with the first one's permit.

**Cause.** The invalid feature is not counted, so the name looked unique. One common cell then allowed the union of both outlines with the permit.

**Fix.** A run with defective files forms that union only if the zone keeps more than half of its closure's cells. Otherwise the new outline is closed without exemptions until the files are complete. Counting the invalid features' names was rejected, because an unreadable file or page has none.

**Test.** `permitOfAnInvalidZoneDoesNotPassToItsNeighbor` failed without the fix. The tester's script passes.

**Retest.** A second tester read the fix. The permits of an *ended* closure still passed with one common cell; that path now has the same condition.

**Still open.** A namesake that covers most of the invalid zone gets its permit, as an enlarged zone does. Requiring most of the *new* cells too would end the promise that an enlarged zone keeps its permits beside an unrelated invalid one.
The importer would have to report the labels of its invalid features; that was not built. `permitOfAnInvalidZoneStillPassesToANamesakeAroundIt` expects the bug.
