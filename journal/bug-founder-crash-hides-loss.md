# After a founder's crash, a restored cluster accepted a lost session

Reports: v4 leads 10, K3
Status: fixed

An independent tester (a model) let the old cluster run on while two restored nodes waited, and killed the third just after the first start. The two answered a lost plan's session with 404.

**Cause.** The lost range ends at the last launch, which only the founder knew, and only gossip spread.

| option | result |
|---|---|
| Send the launches in the recovery's reports | It changes the replication frames, and a launch is a position only once the sender has the service time. |
| Store a position before the start, from the median of the members' clocks | Nodes whose volumes are all missing would store the present time, and later spread it over the real history. |
| **Each member finds such a time by itself** | Chosen. |

**Fix.** A member of a restored group blocks the first start until all members have answered twice. The first answers prove that every launch precedes the time between the two, and the second that no start does.
It converts that time when it votes, as a founder does. The time counts only if some member has the restored stores. A restarted node without a position now also answers `unavailable` for earlier sessions,
and its 20 s of polls count only while peers answer. Clusters that a release before 0.4.0 restored keep the old rule after a restart, because they may have no position at all.

A bootstrap without some member, and a crash of all members before they had stored the position, [needed a further fix](bug-restore-with-slow-clock.md).

**Tests.** `RestoredStartTest`; `defersNoSessionAfterRestart` asserted the bug, and now covers only the earlier releases. The tester's script showed the bug on 0.4.0, and passes.

**Cost.** The first start of a restored cluster takes about two checks of 500 ms longer (not timed). The gossip has one more field, which 0.4.0 ignores.
