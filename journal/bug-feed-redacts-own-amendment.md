# `replaced_by` is `redacted` for the caller's own amendment while its shard fails

Reports: record leads
Status: fixed

An independent tester (a model), area record, saw it once in a listing. `redacted` is reserved for another operator's flight.

**Cause.** `Disclosure` reads each replacement to learn its operator, and redacted all of a page's if one lookup failed. That happens if the node lags in the replacement's home partition,
because copies are read only if that partition fails. It also happens if the partition that gave the record fails between the two reads.

**First fix.** A listing or a read by id failed with 503, even a `local` one, as another independent tester (a model) showed. A feed still sent `redacted`,
on the guess that a failure would skip events. That guess was wrong: a failed poll ends the feed, and the client resumes at the last event that it got.

| option | assessment |
|---|---|
| store the replacing plan's operator, and whether it is a flight, in `Replacement` | not built: it changes the index, stubs, snapshots and backups, and old records keep the bug |
| **read the replacement from any partition that has it** | chosen: the partition that names a replacement stores that whole plan, in every format |

**Fix.** If the home partition fails or lacks the replacement, the first copy that arrives counts. If that partition has failed too, a read is 503 and a feed ends with an error.
A `local` read takes `current` from the copy as well, and lowers `through` to the amendment's position, where it is certainly active.

**Test.** These failed before: `PartialReadScheduleTest.readsCopyOfAmendmentWhoseHomePartitionLags`, `FeedOutageTest.endsInsteadOfRedactingOwnAmendmentThatNoPartitionReturns`,
`ReplacementAccessTest.readsOwnAmendmentFromCopyWhileItsHomePartitionIsUnavailable` and `test_local_inquiry_does_not_wait_for_the_home_shard_of_an_amendment`.

**Cost.** One lookup in every partition for each replacement that its home lacks.
