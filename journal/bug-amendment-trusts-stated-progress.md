# An amendment trusts the progress that its request implies

Reports: none
Status: open

An independent tester (a model) found these on real nodes. Skyway does not track aircraft, so a shift is the operator's statement of where the flight is.

- A flight that has not started can be shifted into the past. Its passed legs, with the take-off cells, are dropped, and it is cleared. Such a shift should be refused.
- A plan that is edited by hand but keeps the `amendment` of a version on the ground escapes the refusal of a delay beyond the time flown.

The same tester found two cases that `merge-parts` misses: a split flight whose first part alone has an exit, and one of a 0.2.0 flight and its extension.

**Test.** `AmendmentsTest.shiftIntoThePastDropsTakeOffOfUnstartedFlight` expects the first case. The others have none.
