# A busy zone could not be closed

Reports: v4 limits 4
Status: fixed

Found by an independent tester (a model). With 300,000 bookings in a zone and 6,000 plans a second elsewhere, `POST /v1/closures` got 503 after 6 to 14 s, on every attempt.

Cause: the search for earlier versions decoded every flight of the zone, and the plan needed a position within 5 s of the search's start.

Fix: it [reads the index of labels](closure-leases.md#versions), and reads again if the plan misses its lease.

Test: `ClosureFilingTest.readsNoFlightsOfTheArea`. The tester's script showed the fault on 0.4.0. Its closure now takes 0.3 s, also after 500,000 bookings, of which 452,856 were admitted.
