# `archive` times out with many kept plans

Reports: third ops 5
Status: fixed

An independent tester (a model), area operations, archived 60,000 lasting constraints on an idle cluster, and got exit code 4.

**Cause.** A node reads every kept plan before it accepts the change. The client gave up each attempt after 10 s, and each retry started that check again.

**Fix.** The change has its own connection, whose attempt timeout grows by 5 ms for each kept plan and 0.1 ms for each new one. The tester's check took 0.3 ms for each kept plan.

**Test.** `RepeatedArchiveTest.timeoutOfChangeGrowsWithKeptPlans`.

**Cost.** If the node goes silent during the change, the command waits that much longer before it tries another.
