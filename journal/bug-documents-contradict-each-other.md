# The documents contradicted each other

Reports: documents 1 to 19
Status: fixed; row 1 is [a bug of its own](bug-majority-waits-for-attestation.md)

An independent tester (a model) listed the promises, and found 19 places where documents disagree. The four promises decide, then the contract, then the stronger statement.
Only words changed where a sentence omitted an intended rule of another page. Those changes have no test.

| | topic | settlement |
|---|---|---|
| 1 | Progress on any majority side | The promise holds. Open: [bug-majority-waits-for-attestation.md](bug-majority-waits-for-attestation.md). |
| 2 | Saved only when acknowledged | No conflict once "acknowledged" means on a majority of disks: an answer can be lost after that. api.md now uses the word so. |
| 3 | Only conflicting plans are ordered | The contract requires a position for every plan. architecture.md now says that nobody agrees on that order, and what waits for it. |
| 4 | Resending after an archive | See [bug-archive-second-verdict.md](bug-archive-second-verdict.md). |
| 5 | `wait_ms=0` | An entry above a layout change's switch is void even on a majority of disks. An earlier 202 could therefore lose an acknowledged plan, which the first promise forbids. api.md now has the changelog's rule. That deviates from the contract, which that promise outranks. |
| 6 | Reads without a majority | A cut-off node's 404 or empty listing could be false, so 503 stays. api.md omitted that `consistency=local` keeps a feed open. |
| 7 | Old windows | The contract lets the manual add rules, and requires that a flight can be amended within what it holds. Unchanged. |
| 8 | Amendments | flights.md omitted `target_inactive`, and meant the inquiry by "the record". |
| 9 | Never booked twice | The stronger statement holds: `max_delay_seconds` now books once. |
| 10 | Shard isolation | See [bug-shard-outage-stops-healthy-shards.md](bug-shard-outage-stops-healthy-shards.md). |
| 11 | Stalling regions | The changelog omitted the protocol's rule. A first stall cannot be foreseen, and a longer one causes a takeover. |
| 12 | Filing as another operator | security.md omitted a review's revision. |
| 13 | Scopes | The contract lets the manual add scopes. security.md omitted that `plans` declares an overstay. |
| 14 | `max_linked_corridors` | 24 is default and maximum. maintenance.md omitted that, and that a higher value of 0.1.0 can be lowered to it. |
| 15 | `submitPlanAsync` | It blocks until the timeout, and then fails. Each page had one half. |
| 16 | A leaked token key | Both ways rotate twice; the online command does so itself. maintenance.md now says why. |
| 17 | Health | A stall is known only after it has lasted, so the 3 s stay. A diverged node needs a new directory, and not a restart; operations.md now says so in both rows. |
| 18 | Feed repetitions | See [bug-feed-repeats-events.md](bug-feed-repeats-events.md). |
| 19 | Height attributes | import.md names the exception in its table, and such a polygon takes all layers. Unchanged. |
