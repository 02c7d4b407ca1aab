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

**Limit.** A delay or a release is still believed: a node cannot tell a flight in the air from one that is late or has landed. An operator can also replace its own flight by any plan.

**Tests.** `AmendmentClusterTest.flightOnTheGroundIsNotShiftedOrDivertedPastItsTakeOff` and `editedPlanCannotCopyAmendmentToBeDelayedInTheAir` failed before. `StatedProgressTest` has each boundary.
