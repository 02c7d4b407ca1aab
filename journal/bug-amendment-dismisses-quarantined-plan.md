# An excluded amendment dismisses a quarantined plan

Reports: clients 6, history 9, rules 16
Status: fixed

Independent testers (models) of the clients, the history and the rules amended a quarantined plan. The amendment was excluded, but the entry left the
queue as "dismissed", so the authority never saw it.

Every plan that was excluded for that target was taken as a review's record. Now only a bare cancellation of that plan alone is. Entries that were
lost in this way return to the queue.

Test: `ReviewFilingTest.onlyCancellationOfTheEntryAloneDismissesIt`. There is no cost.
