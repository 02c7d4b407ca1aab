# A repeated `amend` or `cancel` reports a failure

Reports: clients 28, reviews 4
Status: fixed

An independent tester (a model) of the clients repeated commands after exit code 4, as the manual says. `amend ID` then exited with 1, and `cancel
--reference` saved a second, excluded cancellation and exited with 3. Both first runs had succeeded.

Both commands built their plan from the active plans, and the first run had replaced those. Now `amend` compares a replaced flight's replacement with
the requested change from the present on, and sends the saved plan again if they are equal. `cancel --reference` finds the targets whose replacement
is the cancellation that it would build. A relative `--release-after` names another time at each run, so it is another change, and still gets 1 with
the current plan's id.

Tests: the `repeated...` cases of `ExitCodeClusterTest`. `FlightCommandsTest` expected exit code 1 for the same shift, and now expects it for another
shift. The cost is one more read for a replaced flight.

An independent tester (a model) of reviews found a regression: if a cancelled reference was reused for a plan that was quarantined, `cancel
--reference` printed the old cancellation and left the entry in the queue. It now cancels a plan that was quarantined after that cancellation, at the
cost of one more read. Test: `ReviewClusterTest.cancellationByReusedReferenceDismissesLaterEntry`.
