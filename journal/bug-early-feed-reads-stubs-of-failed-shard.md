# In a shard's outage, a feed ends again and again behind an archived flight's withdrawal

Reports: the feed sweep
Status: fixed

[The sweep](feed-event-state.md#sweep) had failed once, because a Python client could not reopen its feed. A log of every attempt in a *passing* run showed the cause: throughout the outage, each feed that was resumed from before the archive ended
with "no node of shard 1 is reachable" within a second. Such a subscriber got no early withdrawal or closure, on any node, until the shard returned.

**Cause.** An early page tolerates a silent partition when it reads its plans and their targets. But if the cluster has an archive, it then read the stubs of the missing targets with an ordered read, which failed the page.

**Why the sweep usually passed.** Its check for an early withdrawal started after the archive, and its subscribers reconnect. The Python client gives up after 30 s in which no connection delivers a second event, so the result depended on the restart's duration.
The recorded error was `ReadTimeout`, which the client reports if those 30 s end during an opening. That run's logs are gone, so this last step is inferred. The three endpoints that it got afterwards changed nothing.
We first suspected the opening itself, whose ordered read may wait as long as the client's attempt. With a paused shard, five openings took 1.6 s or less.

**Fix.** The stubs are read with the page's bound. A target in the failed shard is named once the feed passes it in order.

**Test.** `test_feed_reports_a_withdrawal_early_behind_that_of_an_archived_flight_of_the_failed_shard` failed without the fix, as the client gave up. The sweep now resumes from before the archive too.

**Cost.** None.
