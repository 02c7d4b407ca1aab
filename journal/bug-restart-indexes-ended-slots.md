# A restart indexes the ended slots of live plans

Reports: v4 core 1
Status: fixed

An independent tester (a model) filled 72% of the index limit with reservations of 30 days, beside last month's, which had not quite ended. After a SIGTERM the node's index returned at 139%, so its whole shard refused plans, also emergencies, for up to 89 s. With 78% of a 4 GiB heap every start ran out of memory.

**Cause.** A running node evicts by period, but the load chose by plan: it indexed every period of a plan whose last one was live. The catch-up had the same bug in 0.2.0, but takes another path.

**Fix.** `StagedEntries` omits the periods that the running node had evicted. It keeps an entry of such a period under the running node's condition: a deferred attempt above the plan has that tile. The omitted entries still count for the quotas, as they do before a restart.

**Not changed.** The tester also noted that an idle step frees only 256 slots. That matters only for an index that is already above its limit.

The tester's script now gives 72% before and after the restart.

**Test.** `RetentionTest.loadOmitsEndedPeriodsOfLivePlans`; without the fix the load takes 25 MB, where the limit is 5.9.

**Cost.** One comparison for each loaded entry.
