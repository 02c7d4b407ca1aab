# A refused or failed review takes its entry from the queue

Reports: clients 5, history 10, history 16
Status: partly fixed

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

Two limits remain. A review that loses a race gets 400 although its void record, and an excluded revision, are listed. And once an archive has passed
a record whose revision is not in the cluster, the record counts, because the revision may be archived.
