# A zone's unit beside its limits was ignored

Reports: files 24
Status: fixed

Found by an independent tester (a model) of the importers. With `"uom": "ft"` beside `verticalLayer`, feet were read as metres, and the lower layers
stayed open.

Cause: only the object with the limits was searched for a unit. Fix: limits without a unit inherit that of the enclosing geometry, zone or collection.

Test: `CompleteClosureTest.appliesAUnitThatStandsOutsideTheLimits`. No cost.
