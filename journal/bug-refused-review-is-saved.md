# A refused or failed review takes its entry from the queue

Reports: clients 5, history 10, history 16, reviews 1, reviews 2
Status: fixed

Independent testers (models) of the clients, the guards and the history found three cases. A revision got 429 for its operator's quota, or 503 from a
stopping node, or was excluded by a rival's flight. Each time the entry left the queue as "revised", and every other review was refused.

The review's record was saved before its revision, so that only one revision is ever filed, and it counted at once. Reopening the entry is not enough,
because a delayed attempt of the first revision could book beside the second.

Now a revision's record counts only once that plan is admitted. Until then it is a lease of 5 s of positions: other records are void, and the revision
is submitted with the lease's end as its highest position, which the sequencer enforces. So the history alone says when no attempt can follow. A
revision that is not admitted ends the lease and gets 400. Before the record, a submission without any allowed position passes the home partition's
checks of quota, space and health, so an ordinary refusal saves nothing. A failure after the record is 504.

Tests: `ReviewFilingTest`, and `ReviewClusterTest` on real nodes. No format changes; an entry that 0.2.0 lost in this way returns to the queue. The
costs are one more local call, and a wait of up to 5 s after another review's failure.

An independent tester (a model) of reviews found two regressions of this fix. A second review that differed only in a `noise_db` above the default
booked a second revision: `PlanCodec.matchesId` accepts every id that a plan could have under any default, so the request passed for a repetition. It
now compares the id that `PlanIdentity` resolves, at the cost of one more lookup (unmeasured). Test: `revisionWithNoiseAboveDefaultIsAnotherReview`.

And after an archive had removed a revision, its record seemed void, so a later cancellation of the entry became the review. Such a record now yields
only to a review that saw it void, which the later record's reference shows. Test: `ReviewsTest`.

Once an archive had passed a record whose revision was not in the cluster, the record counted, because the revision might have been archived. The revision's
[stub](retention.md#stubs) now tells: only an admitted one counts. Test: `RemovedPlanTest.onlyEntryWhoseRevisionWasAdmittedStaysReviewed`. A record that 0.2.0 archived still counts, as it did in that release.

A review that loses a race gets 400 although its void record, and an excluded revision, are listed. The manual says so.
