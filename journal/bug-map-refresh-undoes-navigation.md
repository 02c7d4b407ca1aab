# A refresh of the map undoes a click on a link

Reports: a failed CI run
Status: fixed

`ConsoleTest.closesAreaListsItsFlightsAndReopensIt` failed in one of three full runs. Its screenshot showed the link to the closure focused, and the map still open.

**Cause,** by reading. Each refresh of the map writes its view into the URL. A link changes the fragment at once, but `hashchange` comes in a later task, and the console then reads the fragment. A refresh between the two restored the map's.
The [later answer of a first closure](closure-leases.md) probably moved a refresh to the moment of that click.

**Fix.** The map writes the URL only while the fragment still names it.

**Test.** That test, unchanged. No test forces the interleaving.
