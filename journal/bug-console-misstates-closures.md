# The console misstated closures, and kept a user's input

Reports: browser 1 to 7, and parts of 8 to 15
Status: fixed

Found by an independent tester (a model) in Chromium. The tests are in `ConsoleClosureTest` and `ConsoleMessageTest`.

| fault | cause and fix | test |
|---|---|---|
| Reopening a large closure left cells frozen | It was several plans, and is now one. `cells.js` matches its H3 parents by their bits, without expanding them | `showsAndReopensWholeClosureOfCompactedCells` |
| The map drew false borders | The edge of the grid, and that between equal freezes, counted as outer edges | the same |
| An open area "stays closed" | Other closures had no dates. One that has not begun "will be closed" | `givesTheDateOfALaterClosureOfAReopenedArea` |
| A closed area was not reported | The page searched only its own window, and no corridors | `namesAFreezeInForceOnThePageOfAnEndedClosure`, `namesAClosedCorridorOnThePageOfACancelledClosure` |
| "Closed until" was too early | It was one freeze's `end`, and is now the last slot of consecutive closures. A weekly one gives "at least" | `saysThatACellIsClosedUntilTheLastSlotOfConsecutiveFreezes` |
| Check admitted what File refused | It ran as the authority. The node now makes the review's own dry run | `checksARevisionInTheNameOfItsOperator` |
| The next user saw a search or a draft | History entries and drafts had no owner | `hidesSearchInHistoryFromNextUser`, `keepsDraftAfterTokenExpiryOnlyForItsAuthor` |

The console also read its scopes from the token, which now may claim more than its issuer may grant. It would have called one operator's flights all flights, so it asks the node (`describesOnlyScopesThatTheIssuerMayGrant`).

The other reports concerned convenience. A suspended operator now sees its plans after a reload, because it may read its identity, and the clock comes from `/v1/recovery`. "Recently reviewed" reads the whole queue once,
"Find traffic" takes a new sample and a slot of its cell, the search lists one operator, and `Dallas, TX` is accepted if only one city fits. At 390 px, tables wrap.
