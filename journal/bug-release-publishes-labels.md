# Releasing a flight with a freeze published its labels

Reports: a lead of v4 flights
Status: fixed

An independent tester (a model) released all reservations of a flight that also had a freeze. Other operators then saw the flight's operator and reference beside that freeze.

**Cause.** A plan was private only if it had reservations, and a release copies the labels.

**Fix.** Every version that the call `amend` makes is private (`Plan.isPrivate`), also those already stored. Its constraints stay public, and the scopes that may replace it are unchanged.

**Test.** `ReplacementAccessTest.releaseThatLeavesOnlyFreezeKeepsLabelsPrivate` failed before.
