# Feeds withhold withdrawals and closures

Reports: history 2, history 7, history 19, clients 17, clients 20
Status: open

Independent testers (models), areas clients and history, found this.
Feeds can withhold withdrawals and closures, sometimes without an error: in a shard's outage or a partial partition, behind a hard corridor plan, or after a very large closure.

**Cause.** A page fails or waits as a whole while one closure's flights are read. The feed's position stays below a deferred attempt, and one stale node is taken for its shard's outage.

**Fix.** None has been tried yet.

**Test.** `lab/known-bugs/run.py feeds-withhold-events`, which expects the failure.
