# Several F3548 flights became one plan

Reports: files 33
Status: fixed

Found by an independent tester (a model) of the importers. Five flights whose volumes were under `area` took one unit.

Cause: without a known list name, all volumes of the file were joined. Fix: each array is one flight.

Test: `TrackImportTest.readsEachListOfVolumesAsOneFlight`. No cost.
