# A split flight is cleared although a later part is frozen or withdrawn

Reports: record 4
Status: fixed

An independent tester (a model) of recorded histories froze and then withdrew the second half of a survey. The clearance of its first part
stayed `true`, because the node read one plan, and parts had no link.

`import` and `submit` now give each part `flight_parts`, which the id omits. A clearance follows every other part through its preemptions and
amendments (`FlightPartFinder`), and is denied if one is not admitted, withdrawn or under a closure. A part that its operator cancelled
only shortens the flight.

Parts that 0.2.0 saved, and hand-written amendments that omit the field, have no link. Each of them still needs its own clearance.

Tests: `SplitFlightClusterTest.clearanceCoversLaterParts` and `flightThatItsOperatorShortenedIsCleared`.

Cost: a split flight's clearance does the work of all its parts, 16 at a time, and needs all their shards (unmeasured).
