# A split flight is cleared although a later part is frozen or withdrawn

Reports: record 4, flights 10, flights 11, followup 1, followup 2, followup 3, followup 4
Status: partly fixed

An independent tester (a model) of recorded histories froze and then withdrew the second half of a survey. The clearance of its first part
stayed `true`, because the node read one plan, and parts had no link.

`import` and `submit` now give each part `flight_parts`, which the id omits. A clearance follows every other part through its preemptions and
amendments (`FlightPartFinder`), and is denied if one is not admitted, withdrawn or under a closure. A part that its operator cancelled
only shortens the flight.

A tester of this fix found two mistakes, which are fixed. A route that was submitted again with a later end shared its first part, which still
named the old parts; `submit` now gives the new flight its own plans by `retry_count`. And an imported part that was given `replaces` named ids that
were never saved; a list now counts only if it leads to the plan itself. Two such routes that are posted without `submit` still share that part.

A further tester found that `--preempt` added that retry count twice, so that a repeated run cancelled the flight, and that only the first part was
examined for sharing. Both are fixed (`extendedEmergencyWithTargetsIsClearedAndSurvivesRepetition`, `extensionSharesNoPartIfFirstHasEnded`). Two finds
stay open. Imported parts that are given `replaces` are cleared one by one. And an extension now counts beside the earlier flight, as that of a flight
in one plan does, so it is excluded where both do not fit; 0.2.0 admitted it by sharing the first part.

Parts that 0.2.0 saved, and hand-written amendments that omit the field, have no link. Each of them still needs its own clearance.

Tests: `SplitFlightClusterTest.clearanceCoversLaterParts`, `flightThatItsOperatorShortenedIsCleared`,
`extensionIsFlightOfItsOwnAndBooksOnce` and `clearanceIgnoresPartsOfEditedPlan`.

Cost: a split flight's clearance does the work of all its parts, 16 at a time, and needs all their shards (unmeasured).
