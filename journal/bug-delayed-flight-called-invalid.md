# A request with `max_delay_seconds` calls a booked or valid flight invalid

Reports: history 4, clients 10, history 15, clients 15, backup 20
Status: fixed

Independent testers (models) of the history, the clients and backups got 400, which means "never booked", in three cases: for a booked
flight at a node that was cut off, for an archived flight, and for a flight that fitted but whose longer delays passed the 30-day horizon.

The request trusted a local absence, and passed on the 400 of any dry run.

The lookup now needs a majority. Dry runs cover only the delays that can be filed, and a 400 or 410 for an old flight comes from its
submission, as for a plain plan. If nothing within the horizon fits, the last delay there is saved with an annotation that ends the
search, so a resend gets the same verdict after the horizon has moved. A backup omits that annotation, so after a restore such a resend
searches on.

Tests: `DelayedFilingTest.concludesNothingWithoutMajority` and `exclusionAtHorizonStaysTheOutcomeAsHorizonMoves`, and
`ArchiveTest.assertAnswersAfterFirstArchive`.

Cost: a node without a majority answers 503, also to the resend of a flight that it has.
