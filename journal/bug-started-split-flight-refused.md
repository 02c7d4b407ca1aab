# A split flight whose first part has passed is refused

Reports: record 13
Status: fixed

An independent tester (a model) of recorded histories submitted a flight that had started 10 minutes ago. Its first part had only passed
slots, so it was refused as "wholly ended", and with it the flight.

`submit` now skips the leading parts that the node refuses for having ended, and a clearance does not expect them.

Test: `SplitFlightClusterTest.filesFlightWhoseFirstPartHasEnded`. Cost: none.
