# A split flight is cleared although a later part is frozen or withdrawn

Reports: record 4, flights 10, flights 11, followup 1, followup 2, followup 3, followup 4, followup 5
Status: partly fixed

An independent tester (a model) of recorded histories froze and then withdrew the second half of a survey. The clearance of its first part
stayed `true`, because the node read one plan, and parts had no link.

`import` and `submit` now give each part `flight_parts`, which the id omits. A clearance follows every other part through its preemptions and
amendments (`FlightPartFinder`), and is denied if one is not admitted, withdrawn or under a closure. A part that its operator cancelled
only shortens the flight.

Testers of this fix found three more cases. An imported part that was given `replaces` named ids that were never saved, and got no clearance; a list
now counts only if it leads to the plan itself. Two stay open. Such parts are cleared one by one. And a route that is submitted again with a later
end shares its first parts, whose clearance covers only the parts that they named first.

We tried to give such a route its own plans by `retry_count`, and undid that. It booked some resent parts twice, excluded an extension by its own first
part, and let a repeated `--preempt` cancel the flight (`extendedEmergencyWithTargetsIsClearedAndSurvivesRepetition`).

Parts that 0.2.0 saved, and hand-written amendments that omit the field, have no link. Each of them still needs its own clearance.

Tests: `SplitFlightClusterTest.clearanceCoversLaterParts`, `flightThatItsOperatorShortenedIsCleared`,
`extensionAndSomePartsAreNotBookedAgain` and `clearanceIgnoresPartsOfEditedPlan`.

Cost: a split flight's clearance does the work of all its parts, 16 at a time, and needs all their shards (unmeasured). By the code, a part that was first
saved for a flight that stayed incomplete gets no clearance, even if a later, whole flight shares it.
