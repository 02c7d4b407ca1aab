# A split emergency that is not admitted leaves a flight withdrawn

Reports: later record 3
Status: partly fixed

An independent tester (a model) of recorded histories filed another emergency between the dry runs of `submit --preempt` and its submissions. Part 1
replaced a flight, part 2 was excluded, and the output did not name the flight.

The parts that need no targets now go first, and a failure names the withdrawn flights.

Test: `SplitFlightClusterTest.splitEmergencyPreemptsOnlyAfterItsOtherPartsAreAdmitted`. `cancelsPartThatPreemptedInEarlierRun` now gives both parts an
obstacle, so that it still reaches its case. Cost: none.

**Open.** If several parts need targets, the same race remains. Only one plan is atomic, these parts exceed one plan, a replacement is permanent, and
nobody can file as another operator. So a fix needs a transaction of several plans.
