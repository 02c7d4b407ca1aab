# An amendment trusted the progress that its request implied

Reports: none
Status: fixed

Skyway does not track aircraft, so an amendment is the operator's statement of where the flight is. An independent tester (a model) found the first two cases on real nodes.
Going through every field that implies progress gave the others.

| statement | effect | now supported only |
|---|---|---|
| A shift of a flight on the ground into the past | The take-off was dropped as passed, and the flight was cleared | until the route releases its first cell and layer, at most a minute after its first slot |
| An edited plan with a copied `amendment` | Its remainder counted as a take-off, so a long delay freed the route in the air | until its route's first slot. The node recomputes a shift or release from the target to detect a copy |
| A large advance just after the take-off | As the first | up to the time flown since the take-off or the target's own amendment, so repetitions share the bound |
| A diversion that began minutes ago | Its first legs counted as flown, and the present route was freed | until a minute after the first slot with airspace that the target lacked; a new take-off as in the first row |
| A diversion to the rest of the route, with an `as_of` before the take-off | As the second | until that route's first slot |
| The target's own request, sent for the target | It passed as a copy, and so could follow a clearance | until `valid_from`, as any other |

**Fix.** `StatedProgress` gives each as a `FilingDeadline`. So the service time decides whatever `as_of` says, plans that a client builds are covered too, ids are unchanged, and a saved plan keeps its verdict.

| rejected, by reasoning | why |
|---|---|
| A refusal in `Amendments` | It sees only `as_of`, and an old one escapes |
| Any start in the past is refused | Coordinates give whole slots and a margin, so a take-off a minute ahead would be refused |
| The node drops a copied `amendment` | The saved plan would not have the id that the client computes |
| A digest in `amendment` | It changes the format, and checks nothing against the target |

The refusal of a copy reverses [an earlier choice](amend-call.md); no release has the field.

## Delays

A node cannot tell a flight in the air from one that is late, so it believes a delay. A second review asked what that gives a client.

| statement | result |
|---|---|
| A delay above the time flown | No wrong answer. The whole route is booked again under every rule, so a freeze excludes it, and its clearance is `too_early`. It frees only the operator's own airspace, as a cancellation does |
| The same with an `exit` | Admitted for the exit's 10 minutes, as any route is, but its clearance is `closed` |
| A delay below the time flown, by a flight on the ground | **Wrong.** The version omits the take-off as passed, and was cleared, even with a freeze over the take-off cell |
| No amendment, and a late request for the clearance | **Wrong** likewise: the flight was cleared until its last reservation ended |

The suspected case was thus harmless, and its opposite was not. The amendment cannot be refused, because an aircraft in the air sends the same request. So the clearance changed:
it is denied with `take_off_passed` once the route, with its passed part, has released a cell and layer (`TakeOffs`). A survey, or a route with slack, can still take off late.

**Cost.** A return leg is cleared only if a slot without reservations precedes it. Otherwise nothing distinguishes its take-off from a low passage.

**Limit.** An operator can still state a route that it will not fly, by any plan.

**Tests.** `AmendmentClusterTest.flightOnTheGroundIsNotShiftedOrDivertedPastItsTakeOff` and `editedPlanCannotCopyAmendmentToBeDelayedInTheAir` failed before, and so did the two `lateFlight...` cases. `StatedProgressTest` and `TakeOffsTest` have each boundary.

**Independent test.** A tester (a model) sent 13 sequences of delays, advances, releases and diversions for a flight that stayed on the ground, to three secure regions while a node was killed. No shift or release
was cleared after its take-off had passed. Two diversions were, even with a freeze over the first take-off cell: one with `starts_in_air`, and one that restated only the rest of the route. Both are the limit above.
The stored `starts_in_air` cannot deny them, because a new take-off in the current slot has it too.

A second tester judged that limit no wrong answer. Such a version's clearance is about its own route, and a new plan with that route gets the same one; a freeze over any cell of it denies both. The claim
gains only what any amendment within its target has: it stays admitted under a later freeze, without a clearance. Only aircraft tracking could tell more, so the manual states the limit.
