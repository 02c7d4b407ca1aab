# One shard's outage stops work in the others

Reports: rules 10, rules 11, history 11, history 18, clients 16, clients 19, record 10, known 5
Status: open

Independent testers (models), areas clients, history, record and rules, found this.
While one shard has no majority, a plan that crosses into it can block cells of a healthy shard, and suspensions, reviews, cancellations and `close-area --withdraw` can fail there. A default listing can then call a cancelled flight active.

**Cause.** `ShardDirectory` presumes an idle peer healthy, so a crossing plan becomes a deferred attempt. That holds back the applied position, on which listings and cancellations of old plans depend. A change needs every partition's vote, and core members are read from their home partitions.

**Fix.** None has been tried yet.

**Test.** `lab/known-bugs/run.py shard-outage-stops-healthy-shards`, which expects the failure.
