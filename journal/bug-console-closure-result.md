# The console lost or misstated the result of a closure

Reports: console 7, console 8, console 9
Status: fixed

Found by an independent tester (a model) of the console. A click on the map during a save discarded its result. The confirmation named no place, a
refused location left the previous cell selected, and a second press filed a second closure. "Reopened" was shown while another closure remained, and
results and empty searches stayed stale.

Cause: the preview and the result shared one element, and the form forgot a closure once it was answered.

Fix: each closure keeps its attempts and polls its state, and a failure after a change of page opens an alert. Equal inputs continue one closure. The
confirmation names the place, a new location clears the selection, and the page of a closure lists the others over its area. An empty search is
repeated.

Tests: five of `ConsoleClosureTest`, and `ConsoleMessageTest.findsAPlanThatIsFiledAfterTheSearch`. Cost: one read for each closure in the form every 5
s. After a reload, equal inputs still file a second closure.

The server now [merges repetitions](repeated-closures.md), which ends that remainder: `ConsoleClosureTest.leavesOneClosureAfterReload`.
