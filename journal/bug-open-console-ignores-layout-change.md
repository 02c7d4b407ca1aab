# An open console ignored a layout change

Reports: final clients 5
Status: fixed

Found by an independent tester (a model) of the console. After `layout change --add-corridors`, an open page omitted the closure of a new corridor. After a node was added, it showed a script error until it was reloaded.

Cause: `main.js` read the topology and the airspace once.

Fix: it reads them every 5 s, and starts the console again if the nodes or corridors differ.

Test: `ConsoleClosureTest.showsACorridorThatIsAddedWhileThePageIsOpen`. Cost: two more reads in 5 s, and such a change resets the page's forms.
