# The console showed parts of a plan that did not apply

Reports: final clients 3, final clients 4
Status: fixed

Found by an independent tester (a model) of the console. The map showed a weekly closure outside its schedule if the same plan closed other layers of the cell.
A cell's panel listed a plan as a flight if it froze that cell and reserved another. A noise conflict showed "undefined dB" for a flight without `noise_db`.

Cause: `isOffSchedule` compared only the plan and one cell, and `describeCell` looked at no reservation's cells. Answers omit an unstated `noise_db`.

Fix: a scheduled closure is shown only if the node lists all its layers and visible cells as closed. A flight needs a reservation of the cell and slot. An unstated level is called the default.

Tests: `ConsoleClosureTest.omitsThePartsOfAPlanThatDoNotApplyToTheCell` and `drawsAFlightWithTheDefaultNoiseLevel`. Cost: none.
