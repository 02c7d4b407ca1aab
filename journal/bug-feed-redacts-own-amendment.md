# `replaced_by` is `redacted` for the caller's own amendment while its shard fails

Reports: record leads
Status: partly fixed

An independent tester (a model), area record, saw it once in a listing. `redacted` is reserved for another operator's flight.

**Cause.** `Disclosure` reads each replacement to learn its operator, and redacted all of a page's if one lookup failed. That happens if the node lags in the replacement's home partition,
because copies are read only if that partition fails. It also happens if the partition that gave the record fails between the two reads.

**Fix.** A listing or a read by id then fails with 503.

**Open.** A feed has advanced past its events before it redacts them, and continues after an outage, so a failure could skip them. It still sends `redacted`. Making that
step repeatable was not attempted.

**Test.** `ReplacementAccessTest.listingFailsIfOwnAmendmentIsUnavailable` failed before. `feedRedactsOwnAmendmentThatIsUnavailable` expects the open part.

**Cost.** Such a listing must be repeated at another node. That includes a `local` one, which should answer, as another independent tester (a model) showed:
`lab/known-bugs/history/local_inquiry_waits_for_amendment.py`. The fix stays, because the earlier answer was wrong.
