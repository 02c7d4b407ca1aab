# The airspace of a drone in the air is given away

Reports: clients 1, rules 2, layout 3, rules 14, flights 2, flights 3, flights 4, flights 6, flights 7, later record 1
Status: fixed

Independent testers (models) of the clients, the rules and layout changes saw `close-area --withdraw`, `submit --preempt` and
`operator plans --withdraw` take the later parts of a split flight that had taken off. A flight that was delayed in the air was
withdrawn too, and could not declare a stray.

"Started" was judged by the first reservation of one plan.

A later part now states `flight_start`. The id omits it, so a file that is imported or submitted again gives the same plans as before.
For an amendment, `FlightStarts` follows the operator's earlier plans: one that had started when it was replaced gives the start. That
needs no field, so it also covers stored and hand-written amendments. The node makes that start the deadline of `unless_started`, and
uses it for declarations.

Stored parts lack the field. The commands therefore also look up a flight's other parts by its reference (`SavedFlights`), and withdraw
all in one plan or none. If no node can read some shard at all, they go on without that lookup, so that an emergency in a healthy shard
does not wait.

A tester of the first fix found five mistakes, which are fixed. `import` dropped the field. The commands withdrew a part that had become an
emergency along with its flight. They missed parts that were saved out of order or amended under another reference, and the second continuation
of an extended flight of 0.2.0. And they read earlier plans with `latest`, so one in a failed shard stopped them (`WithdrawalOutageTest`).

Another tester had the commands withdraw part 2 of a flight that took off early: after a change of its reference, in a race with the amendment, and in
another shard's outage. The node now [reads the other parts itself](bug-flight-start-is-not-verified.md), which also covers hand-written withdrawals and
parts of 0.2.0. The commands follow `flight_parts`, and withdraw a part's concurrent amendment with the others.

Tests: `SplitFlightClusterTest.withdrawalsSpareLaterPartsOfStartedFlight`, `nodeSparesLaterPartAndItsAmendment`, `nodeSparesUnlinkedPartsOfStartedFlight`,
`nodeSparesLaterPartOfFlightThatTookOffEarly`, `renamedPartIsWithdrawnOnlyWithItsFlight`, `partThatIsAmendedDuringWithdrawalIsWithdrawnToo`,
`closureWithdrawsAllPartsOfUnstartedFlight`, `flightThatIsDelayedInTheAirStaysStarted`, `importedPartsAreLinkedWithoutSubmitCommand`,
`closureKeepsPartThatBecameEmergency`, `withdrawalsSpareBothContinuationsOfUnlinkedFlight` and `withdrawalsSpareFlightThatTookOffEarlyUnderAnotherReference`.

Cost: data format 3, one listing for each withdrawn flight and one read for each earlier plan of it (unmeasured). Where the
cluster cannot know, a flight counts as started: if it was postponed after its start without taking off, or if it is a postponed later part
whose `flight_start` has passed.
