# `amend --shift-s` misplaces a part that overlaps another by the length of the shift

Reports: retest flights 1
Status: fixed

An independent tester (a model) of the last fixes found this regression of 3f9a2b52. An amendment makes two parts overlap by 300 s, a client without totals shifts some or all parts by 300 s,
and the command completes or repeats that. It left a gap or moved parts twice, with exit code 0.

**Cause.** `FlightChange.computePartShifts` took each change of a gap by the shift's length for a missing shift, and carried the error to all further parts.

**Fix.** A boundary overrides a part's history only to bring two parts closer, and not at all if the later part's start was amended. Each boundary counts from the shift chosen for the neighbour.
Finally `requireNoGap` refuses a result that keeps a gap which the other client's shift opened, and names the two parts.
Measuring the gap from the named plan, as the tester suggested, misses an overlap that is newer than that plan.

**Cost.** After that refusal the operator must amend the part with `--route`.

**Test.** `ShiftHistoryClusterTest.overlapOfShiftLengthIsKept` (five cases) and `completionThatWouldLeaveGapIsRefused` failed before.

**Open in 0.3.0.** One part's end is moved, and another client then moves the next part by the same time, so that they adjoin again. That is either the first step of the requested shift or a separate change,
and the plans are the same. The command takes it for a separate change, as `AmendmentModelTest` requires, and moves both parts. They stay contiguous.
Script: `lab/known-bugs/clients/shift_repeats_on_adjoining_part.py`.
The tester's random histories still show such misplacements, each after a part was resized by exactly the length of a shift that another client then began.

A delay without a total in a part's last leg equals an extension, so later delays reserve both routes. Another client's next delay then does not match that route. If the next part's start was
amended too, no boundary corrects that, and the command moves the part again. Script: `lab/known-bugs/clients/shift_repeats_after_delay_in_last_leg.py`.
The [better comparison of histories](bug-shift-misreads-history.md) did not fix it.

**Moves by `--route`.** A tester (a model) of [that fix](bug-shift-skips-moved-part.md) showed its other side: if `--route` was meant to continue a shift, the command now moves that part again
(`shift_repeats_after_route_continued_it.py`). The plans are the same for both intentions. The fix stays, because `--shift-s` promises to move all parts.
A part that `--route` moved after its start is still skipped (`shift_skips_part_moved_after_start.py`); no fix was tried.

**Fix in 0.4.0.** A shift applies to one named version and infers nothing from earlier ones. Test: `AmendmentModelTest.concurrentRequestsEqualModelThatAppliesEachAdmittedOneOnce`. See [the amend call](amend-call.md).
