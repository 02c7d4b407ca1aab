# The console's reviews and refusals were misleading

Reports: console 3, console 4, console 10
Status: fixed

Found by an independent tester (a model) of the console. With scope `authority` alone, Check refused a revision that could be filed, and accepted one
with another operator. Reviews of older plans were not listed, but appeared as exclusions. A suspension and a revocation got the wrong advice, and the
address kept a search after signing out.

Cause: a dry run needed the scopes of a filing, which a revision does not. The list of reviews scanned 20 plans.

Fix: the authority may dry-run reservations and constraints, and Check compares the operator. The list scans 5,000 quarantined plans, the exclusions
omit reviews, and the messages name their cause. The count of exclusions comes from `/v1/state` and still includes reviews; its label now says so.

Test: `ConsoleMessageTest`. Cost: a longer first read of the quarantine page.

Reading the code showed that the console still listed a review as an exclusion if it followed a failed one, whose position its reference names. The same test now covers that.

The count is no bug, because the contract fixes it: a review is a saved plan whose verdict, `excluded`, never changes, and `/v1/state` counts the listed plans by verdict.
Even a plain cancellation of a quarantined plan is a review. A separate count of reviews would be a new field of every stored summary, which old data cannot supply for archived plans.

`test_state_counts_a_dismissal_as_the_excluded_plan_that_the_listing_shows` now expects that count.
