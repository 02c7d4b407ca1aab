# A shift leaves a flight without its airspace

Reports: apps 1, apps 2, later flights 1, later flights 3, later flights 5, later flights 7, later flights 8, later flights 10, later amend 1, later amend 2, later amend 4, later amend 5
Status: fixed

An independent tester (a model) of the commands delayed a drone in the air twice, after which it held nothing for two minutes. And `amend --shift-s` moved
one part of a split flight, which left a gap between the parts.

An amendment omits the passed slots, which a second delay moves into the present. `RouteReader` now restores them from the earlier plans.

`--shift-s` and `--release-after` now change every part (`PartAmendments`): after dry runs, in an order in which no part meets another, and with
an undo if a concurrent plan excludes one.

A tester of this fix found five mistakes, of which the first four are fixed. Another flight with the reference was changed too. An interrupted shift was applied twice to a part;
the command now counts each part's shifts. The joint dry run passed a closure that then excluded a step and its undo. A part that had ended missed a delay.
And flights of 0.2.0 were still shifted by part.

A second tester found four more, which are fixed. A repeated release cancelled a part that was delayed since; a repetition now skips every plan that is newer than its
own amendment. Inferring the parts of 0.2.0 cancelled the next flight with the reference, so we removed that inference. A release counted as a shift, so a shift of the same length
skipped a part. And a closure failed the dry run even if the shift avoided it.

Test: `AmendmentClusterTest`. Cost: one read for each earlier plan, and for a split flight one listing and up to two dry runs for each part, and a clearance for each if the flight is not cleared.

## Recorded totals

A further independent tester (a model) of `amend` moved the parts of a flight in the air by different totals, with exit code 0: by shifts of -600 and 600 s,
of 60, 240 and 300 s, or after a release. The cause of all was that `amend` inferred a part's earlier shifts from its windows. That code is deleted.

Each amendment now records `total_shift_ns`, which the id omits, and a shift gives every part the same total (`FlightChange`). So it also completes an interrupted one.
Totals count from the route that links two parts, so an extension of a shifted flight stays aligned, and routes are followed transitively (`PartReader`).
Java's `shiftFlight` records nothing: it moves one part on purpose. A part that moves wholly into the past becomes a placeholder of one triple, because a cancelled part cannot return with a delay.
A shift that names an ended part and equals the flight's last one is refused, since a script that amends each part by id would otherwise shift twice.

Three smaller mistakes are fixed with it. The shift read closures through clearances, which failed in an unrelated shard's outage; it now reads the occupancy.
While all nodes of a shard were down, `amend` and the withdrawals missed an extension; they now list the reference in each part's own shard.
And a shift left the plan's own constraints behind. They now move, and one that is in force stays so until its shifted end.

A shift again includes parts without `flight_parts`, now by the [node's narrow rule](bug-withdrawal-guesses-parts.md), and the test case that 918e62e2 had removed is back.

Tests: `AmendmentModelTest` compares random shifts, releases, reroutes, extensions, refusals, interruptions and repetitions with a list of legs. Before the fix, 10 of 12 seeds failed, as did four
cases of `AmendmentClusterTest`. With 60 seeds it found two mistakes of the fix, which are fixed: a release cancelled the placeholder that it named, and a repeated shift by 0 failed.
Two scripts cover the outages.

An independent tester (a model) of this fix found two regressions, which are fixed. A shift that another client had begun, without a total, was not completed; we had changed the setup of
`repetitionCompletesInterruptedShift`, which now has both. A part whose newest amendment is exactly the requested shift, and newer than the named part, now gets only its total recorded.
And the total of an unsplit flight made it unreadable for the commands of 0.2.0, so it has none.

Costs: a new optional field in format 3 and the API. Every shift lists its reference, and reads each part that has not ended from a majority. With all nodes of another shard paused,
the shift of an unsplit flight took 2 to 6 s instead of 1. A placeholder can exclude the shift of its own flight if that needs the triple twice.

**Open in 0.3.0.** `--release-after` frees only the named part of a flight without `flight_parts`. Another flight with the reference can have exactly the bytes of its next part, and a cancellation is
permanent. Both choices are wrong for one of the two, so we keep the airspace. A shift moves such a flight too; the clearance also counts it as a part.
By the code, a second concurrent plan can still exclude an undo, which the command reports; the next shift aligns the parts.

**Aligned parts.** A tester of the completion of another client's shift got two more gaps with exit code 0: a repetition moved an extension or a rerouted part, and a new shift skipped a part
that only seemed to be ahead. A part whose end has moved as far as the named one's, or that was added after its shift, now counts as aligned. `lab/known-bugs/run.py aligned-parts` failed before.

**Boundaries.** An independent tester (a model) of that fix shortened the last part, which then counted as shifted, so a shift moved it twice or skipped it. Now only a window that moves whole counts.
And the boundaries between the parts take precedence over their histories (`computePartShifts`): parts whose gap is as it was linked move together, as do contiguous parts that would otherwise separate.
The exception is a part that has ended and missed a recorded shift.

`AmendmentModelTest` now has a client that records no totals: it resizes parts, and shifts some or all. Before the fix 8 of its 12 seeds failed, as did three new cases of `AmendmentClusterTest`.
One seed had a second cause: an amendment that returned to a part's first window counted as a new link, from which `PartReader` took a wrong offset.
Cost: a shift of a split flight reads the earlier plans of each started part once more.

**Fix in 0.4.0.** A flight is one plan, so a shift or a release changes all of it or nothing. `skyway merge-parts` joins the parts that earlier releases saved. Tests: `AmendmentModelTest`, `MergePartsTest`. See [the amend call](amend-call.md).
