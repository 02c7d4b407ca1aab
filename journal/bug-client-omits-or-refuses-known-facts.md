# A client omits an emergency's closures or a sync's session, or refuses a new corridor

Reports: three leads of v4 clients
Status: fixed

An independent tester (a model) found these by reading:

| fault | fix |
|---|---|
| Java built a pending emergency's verdict from a read, which has no `closed`. | It resends an active emergency once after that read, to get the list. |
| Java validated corridors against one node's airspace. A node that lagged made it report `invalid_request`, which means "never booked", for a saved plan. | It confirms an unknown corridor with `consistency=latest`, and fails with `unavailable` without that answer. |
| A resent zone sync found no changes, and so returned no session. Later reads could miss its closures. | Every sync but a dry run returns the session of its listing and its plans. |

**Tests.** `ClientOutcomeTest` (`listsCrossedClosuresOfEmergencyThatWasPending`, `acceptsCorridorThatItsNodeLacks`) and
`test_repeated_sync_returns_a_session_that_covers_its_closures`. Each fails without its fix.

**Cost.** One more request for a pending emergency, and for a misspelled corridor.
