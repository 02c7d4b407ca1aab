# A late shift freed a cleared return leg, and a shift could remove a stop

Reports: v4 flights 3, and a lead of that report
Status: fixed

An independent tester (a model) decided a delay during a flight's stop, and delivered it after the return leg's clearance. It was admitted, and a second drone was cleared into that route at capacity 1.
The same tester saw a shift of 30 s remove a stop of one slot, so that the return leg got `take_off_passed`.

**Cause.** Three classes each decided when a flight may have started. `TakeOffs` knew every leg, but the deadline of a shift and the clearance's wait knew only the first.
And a stop was an empty slot, which an unaligned shift fills from both sides.

**Fix.** `TakeOffs` is the one source of legs and of their clearance times. A shift or diversion expires at the first such time after its `as_of`, and a leg is cleared only by a read that covers its own.
A withdrawal expires at the first leg's. A stop is now a gap of one slot's length, which every empty slot implies and no shift changes.

A release gets no such deadline. Like a cancellation, it says that the airspace is not needed, whenever it arrives.

**Tests.** `StatedProgressTest.changeCannotFollowClearanceOfLaterLeg`, `TakeOffTest.clearsNoLaterLegUntilPositionsCoverItsDeadline` and `TakeOffsTest.shiftKeepsStopOfOneSlot` failed before.
The model of `lab/promise-check` has both rules.

**Cost.** A change that is in transit at a later leg's clearance time gets 400, and needs a later `as_of`. While positions lag, each leg has the first one's 10 s of 503.
