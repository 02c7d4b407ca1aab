# A diversion by coordinates freed the route that was still being flown

Status: fixed

A flight in layer 2 was diverted at 14:54:37, with `starts_in_air` and a `start` 20 s later in layer 0. The new version reserved only the new route from
14:54:00, so the aircraft held nothing for those 20 s. The gap could last a slot and the time margin: 975 m at 15 m/s.

**Cause.** The present route was kept until the first reservation of the new one. Coordinates give whole slots, so that reservation begins before the turn.

**Fix.** The present route is kept until one minute after the new route's first slot. That covers the turn and a time margin of 30 s on each side, and the importer
refuses a larger margin in the air. What is kept is already held, so it excludes nothing.

| rejected | why |
|---|---|
| Passing `start` to `Amendments` | `amend --route` has only the imported reservations |
| Keeping the route until a cell of the first slot is left | A hover of an hour would keep the old route for that hour |

**Test.** `AmendmentClusterTest.diversionByCoordinatesKeepsPresentRouteUntilItsStart`. One id in `AmendmentsTest.requestsKeepTheirIds` changed; no release had it.
