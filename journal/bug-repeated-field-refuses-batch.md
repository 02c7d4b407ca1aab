# A repeated field in one flight refuses its whole batch

Reports: v4 public, minor
Status: fixed

An independent tester (a model) got 400 for a whole batch, with the name of a Jackson option.

**Cause.** `FlightBatch` split the body into flights through a JSON tree, which rejects a repeated key.

**Fix.** It copies each flight's text, so that flight's own parser reports the field.

**Test.** `DelayedFilingTest.refusesOnlyTheFlightOfBatchThatRepeatsField`.
