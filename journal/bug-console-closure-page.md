# A closure's page disagreed with the clearances

Reports: apps 11, apps 12
Status: fixed

An independent tester (a model), area clients and importers, saw a cleared emergency marked "not cleared". A flight that the closure denied was not listed.

**Cause.** The page marked every flight inside, and compared exact times where the rules compare slots.

**Fix.** It aligns the closure to its slots, also when it says that the closure has ended. It reads the clearance of each flight that may pass: an emergency, an exit, and the closure's own flight.

**Test.** `ConsoleClosureTest.listsTheFlightsInsideAClosureWithTheirClearance`, a browser test, failed before at the omitted flight.

**Cost.** One read for each such flight, at each refresh.
