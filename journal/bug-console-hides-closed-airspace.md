# The console hid a denied clearance and configured capacities

Reports: console 5, console 6
Status: fixed

Found by an independent tester (a model) of the console. A flight under a closure had only a green "admitted". Cells of capacity 0 looked free, and
the capacity shown was that of the time when the page was opened.

Cause: the console never read clearances, and cached the present capacity with the geometry of the grid.

Fix: active flights show their clearance. The map reads the capacities of its slot at each refresh, through the new parameter `time` of `GET
/v1/airspace`.

Tests: `ConsoleClosureTest.marksAFlightUnderAClosure` and `showsTheConfiguredCapacityOfTheSelectedSlot`. Cost, not measured: one clearance read for
each listed flight, and two airspace reads for the map, every 5 s.
