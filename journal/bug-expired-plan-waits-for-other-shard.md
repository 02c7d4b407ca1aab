# In another shard's outage, a started flight blocks all withdrawals

Reports: record 9
Status: fixed

An independent tester (a model) of recorded histories ran `close-area --withdraw` in a healthy shard. A flight there had started during the
outage, so the withdrawal got 503 instead of 400, and the command withdrew nothing.

A plan past its deadline was refused only once the applied position had passed that deadline, and any deferred attempt stops that position.
The append position suffices: every attempt below it is known, and the gate already looks for an undecided attempt of the plan itself.

Test: `ShardOutageTest.refusesExpiredPlanUnlessItsOwnAttemptIsDeferred`. Cost: none.
