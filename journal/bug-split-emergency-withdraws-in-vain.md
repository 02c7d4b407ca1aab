# A split emergency that is not admitted leaves a flight withdrawn

Reports: later record 3
Status: fixed

An independent tester (a model) of recorded histories filed another emergency between the dry runs of `submit --preempt` and its submissions. Part 1
replaced a flight, part 2 was excluded, and the output did not name the flight.

The parts that need no targets now go first, and a failure names the withdrawn flights.

Test: `SplitFlightClusterTest.splitEmergencyPreemptsOnlyAfterItsOtherPartsAreAdmitted`. `cancelsPartThatPreemptedInEarlierRun` now gives both parts an
obstacle, so that it still reaches its case. Cost: none.

If several parts need targets, they are now checked again after the others are admitted, which shortens the race to their own submissions.
`splitEmergencyIsCheckedAgainBeforeItsFirstPreemption` failed before that. It costs one more search for each such part.

**Open in 0.3.0.** That shorter race remains. Only one plan is atomic, a replacement is permanent, and nobody can file as another operator.

We tried to regroup the flight, by a script against a node: each part without its contested triples, and last one plan with all of those and all targets. The withdrawal was then atomic, and the
flight was cleared. But that plan lies both before and after the other parts, so no order of amendments can move the flight: at capacity 1, `amend --shift-s=60` was excluded, and admitted without the regrouping.
A plan cannot be divided again without freeing some of it. That would harm every such emergency to avoid a rare race, and still fail above 10,000 contested triples. A whole fix needs a transaction of several plans.

**Fix in 0.4.0.** An emergency is one plan with all its targets. Test: `AmendmentClusterTest.excludedEmergencyWithdrawsNobody`. See [the amend call](amend-call.md).
