# The console kept a session that a restore had lost

Reports: none
Status: fixed

Found by reading. If a restore lost a closure or a review, the tab that filed it got `history_lost` for every request, and advised opening another region.

**Cause.** `api.js` discarded its session only with the token.

**Fix.** The console discards the session, says that closures and reviews may be lost, and offers a reload, which also drops its cached answers. Discarding alone would have hidden the loss, because some polls ignore errors.

**Test.** `ConsoleMessageTest.reportsALostSessionAndContinuesWithoutIt`, which failed before. It injects the node's answer in the browser, and runs no restore.

**Cost.** The page stops until the reload.
