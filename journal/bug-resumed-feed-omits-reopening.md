# A resumed feed omits closures and reopenings

Reports: v4 clients 13, v4 history leads
Status: fixed

An independent tester (a model) disconnected a subscriber after a `closure` event. The closure was cancelled, and the flight shifted. The resumed feed had no `reopened`.
Another tester read that a node with a fast clock omits a closure that has ended by that clock.

**Cause.** `covered` and `reopened` came from the present: the flights that were active when the page was read, the node's clock, and only the closures that were still active.
So any later plan changed an earlier event. A replay also lacked every closure that had been lifted since, while it reported the lifting.

**Fix.** Both lists follow from the state and the time at the plan's position. See [feed-event-state.md](feed-event-state.md).

**Test.** `FeedOutageTest.replaysClosureAndReopeningOfFlightThatWasReplacedSince` and `sendsClosureThatHasEndedByTheNodesClock`.
The tester's script shows the bug on 0.4.0, and passes now. The wrong clock was tested only with a replica in memory.

**Cost.** A replay reads the stores for every closure in its range, also for lifted and ended ones.
