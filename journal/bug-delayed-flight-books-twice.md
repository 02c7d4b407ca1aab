# A request with `max_delay_seconds` books twice

Reports: known 3, history 3, history 17, backup 12
Status: fixed

The first case was a known issue. Independent testers (models) of the history and of backups found three more. A request left two
active bookings if its node failed beside a concurrent copy, during another shard's outage, after a link outage of 0.7 s, and after
the default noise level was lowered.

Each delay is its own plan, and only the request that filed a second one cancelled it. But an attempt outlives its request. The lookup
of earlier bookings was a listing, which ends below a plan that waits for another shard, and it ignored alias ids.

Now all copies of a request file the same sequence of plans, each only once its predecessor is saved and not admitted, or has expired
unsaved. So at most one is admitted. The sequence starts with the undelayed flight. A plan carries the result of its filer's dry runs
as an annotation, which the id omits: of several attempts only the lowest is saved, so every copy reads the same successor. The lookup
(`DelayCandidates`) reads the engine with `latest`, under all ids of each delay. Nothing is cancelled any more.

We did not give all delays one id, although that would save a plan. The booked flight would no longer be a plain plan, whose
resend to `/v1/plans` is safe, and retention and archives would have to know the range of delays.

Tests: `DelayedFilingTest.booksOnceIfAttemptOutlivesItsRequest`, `booksOnceIfLateAttemptHasShorterDelay`,
`findsBookingAboveStalledListing` and `findsBookingUnderIdOfEarlierDefaultNoise`. They replace `cancelsItsBookingIfAnotherCopyCameFirst`,
which expected the second booking and its cancellation.

Cost: annotations need data format 3. Each request takes one more round trip to a majority. A flight that must be delayed takes a
further one, and leaves an excluded plan; each lost race leaves two more. The latency is unmeasured. A plain plan with one of the
delays, sent to `/v1/plans` while the request runs, is now a booking of its own.

**Another limit.** A resend with a lower `max_delay_seconds` ignored a booking, or a named successor, beyond its limit, and so forked the sequence. It now looks up all
121 delays, follows every saved annotation, and goes on past its own last delay while the next candidate is saved. So it may report a delay above its limit, with a warning:
an exclusion would be false once the first request's attempt commits. Tests: `resendWithLowerLimitBooksOnce` and `higherLimitAfterExclusionTakesShortestDelay`.
The lookup now has 121 ids whatever the limit.
