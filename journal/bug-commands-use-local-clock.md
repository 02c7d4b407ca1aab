# On a wrong clock, commands release a drone's airspace or miss flights

Reports: imports 1, imports 2, imports 8, client 2
Status: fixed

An independent tester (a model), area imports, checked [the fix of the console's clock](bug-console-closure-window.md). On a machine whose clock was 20 minutes off, `amend` exited with 0 and
gave away the cells ahead of a flight in the air. With one an hour fast, `close-area --withdraw` reported no flight; that fix had caused this case.

**Cause.** That fix moved only the options `--start` and `--end` to the cluster's time. The commands and `prepareAmendments` still asked the machine what is past.

**Fix.** `SkywayClient.readServiceTime` is the one source of that time for `amend`, `close-area`, `operator plans`, `submit`, `config airspace` and `prepareAmendments`. It asks only nodes that vote,
because a recovering node has just its own clock: a closure that trusted one began 20 minutes late. `import` can run without a cluster, so its relative times stay the machine's.

**Test.** `ClientClockTest.withdrawsFlightThatFastClockTakesForEnded` and `keepsAirspaceAheadOfAirborneFlight`, whose four cases failed before.

**Cost.** One more request for those calls, at most every 10 s.

My first version asked each endpoint once, so it failed behind a load balancer with one recovering node, as a tester of the area client found. It now asks until the timeout
(`ClientOutcomeTest.asksOneEndpointAgainUntilVotingNodeAnswers`).
