# The console showed partial reads as the whole truth

Reports: v4 console 1 to 12, and its minor list; K46
Status: fixed

Independent testers (models) found these in Chromium. Most have one cause: the console read a bounded part of the state, and showed it without its bounds.
The tests are in `ConsoleClosureTest` and `ConsoleMessageTest`.

| fault | cause and fix | test |
|---|---|---|
| 1. Open land seemed to surround a large closure | The map reads 9,919 cells, and drew the rest as free. Whatever was not read is now hatched and labelled: the overview, the land outside the grid, and the map after a failed or slow read. The limit of 1,000 constraints is gone | `hatchesTheAreaThatWasNotRead` |
| 2. "Closed until" was too early beyond 30 days | The flights' horizon also cut the search for closures. It also hid a consecutive closure that starts after it | `findsTheEndOfFreezesBeyondTheLastBookableDay` |
| 3. A cancellation was green | It is admitted and active. The badge now depends on the plan's content | `showsThatACancellationHoldsNoAirspace` |
| 4. An airborne flight was red | `take_off_passed` binds only an aircraft on the ground. The badge is blue, and says so | `explainsThatAPassedTakeOffBindsOnlyAnAircraftOnTheGround` |
| 5. A part of an operator's name found nothing | That search lacked the scan that follows the exact lookup | `findsAnOperatorByAPartOfItsName` |
| 6. A search omitted the active version | It read the first page of an ascending listing. It now reads all, and lists active plans first. Each version cost a read, and each row another one every 5 s; one listing replaces both, and the versions load apart from the verdict | `listsTheActiveOneOfManyVersionsFirst` |
| 7. A closure's page listed 998 of 1,430 flights | It read one page, and now has "Load more" | `listsEveryPageOfTheFlightsInsideAClosure` |
| 8. The newest review disappeared | The list was cut by filing time. It now reads every reviewed plan among the newest 5,000, once | `listsAReviewBeyondTheFirstPageOfTheQueue` |
| 9. A past slot had "0 constraints" | The map reads active plans. A past slot now says what it lacks | `saysThatAPastSlotLacksCancelledClosures` |
| 10. A revision's check said "redacted" to the authority | The node checks as the plan's operator, and so redacted for that one. The delegated caller keeps the right to read | `namesTheFlightThatBlocksARevisionOnlyForTheAuthority` |
| 11. Refusals counted as plans per second | The rate is now of saved plans, beside that of failures. The status report gained `api_unknown_outcomes`, because a node that has just lost its majority answers 504 | `countsRefusedPlansSeparatelyInTheSummary` |
| 12. An expired token left its search in the address bar | The fragment now moves to the tab's storage, and returns for the same operator | `restoresSearchAfterTokenExpiryOnlyForItsUser` |
| Back lost the focus | Pages are built anew, and load later. `focus.js` remembers the link by URL, and waits for it until the user acts | `restoresTheFocusAfterBack` |
| "Saint Louis" was in Senegal | Names now match with "St.", "Ft." and "Mt.", and as "New York City" and "Washington DC" | `findsACityByItsCommonNames` |
| An id of 48 zeros gave "no plan has id redacted" | That value stands for a hidden id in answers. The message now has the digits | `HttpApiTest` |
| A preemption, an excluded amendment and the State column at 1,280 px were unclear | Each has its text, and a table wraps by its own width | `explainsAnExcludedAmendmentAndAPreemption` |

## Options that were not built

- **Drawing a large closure's extent.** A read has at most 10,000 tiles, about 50,000 km², and the console has no geometry for coarser cells. The national view would still need the hatching.
- **Reading a past slot with `/v1/inquiry`.** It has no filter for constraints, and its index is by zone and day. Each refresh would scan a city's whole day of flights.
- **Finding reviews by their records,** which are excluded plans with a known reference. That scans all exclusions, misses a plain cancellation, and an operator cannot list the authority's records.

## Cost

A write makes one more request, for the time. The Quarantine page makes one read for each reviewed plan when it opens, beside the queue. No plan's path changed.
