# Packet loss cost a busy node its majority

Reports: stress 2
Status: fixed

An independent tester (a model), area stress, found this.
With 1,500-byte packets, 2% loss at 3,000 operations/s stopped nearly all verdicts for as long as it lasted. Links that are too narrow did the same.

**Cause.** One TCP connection then carries less than a busy link needs. Reports and echoes waited behind megabytes of entries, so no peer was reachable.
Relays, repeated fetches and forwarded plans added copies, and admission control saw no delay without a majority.

**Fix.** [Congestion control](../docs/protocol.md#congestion-control) in three steps. `SendWindow` bounds a link's queue. `AppendBudget` bounds what waits for the windows; a plan that
it refuses is proposed again for up to 1.5 s. `SubmissionThrottle` shares the remaining rate among the operators. None acts before a link's delay grows. A frame has one more byte.

| attempt that failed | why |
|---|---|
| Measure the rate by the arrival of echoes, and only the outbound queue | With both directions congested, echoes were seconds old and came in bursts. The window grew to ten times its proper size. |
| Limit appends by the fastest majority's links | Each member fell behind on some stream, and a verdict needs them all. |
| Lower the node's one admission rate, by the worst link's backlog | It refused reads too, and most plans of a small operator. |
| Forward plans over any link that is not yet limited | About 300 forwarded plans blocked one link for 10 s. |

**Test.** `NarrowLinkTest`, `SubmissionThrottleTest` and a case of `ProposalRetryTest` fail with their step turned off. Random faults on congested links found a bug of the first version: a delayed frame held two fetch requests for one stream.
Twelve real nodes, with the tester's harness at 3,000 operations/s on a saturated host, in one run of 25 s for each fault:

| fault | plans saved each second, of 2,800 | a small operator's plans decided | health checks passed |
|---|---|---|---|
| 2% loss, before (the tester's figures) | 800 to 1,100 | under 1% | about 10% |
| 2% loss | 2,150 to 2,730 | over 99% | all |
| 5% loss | 650 to 1,190 | 54% | all |
| each region policed at 8 Mbit/s, from 28; after the first 6 s | 1,330 to 2,110 | 91% | all |

**Snapshots** had the same fault, which the tester had suspected. A chunk took longer than its timeout of 1.5 s, and each repeated request queued up to 6 MiB of duplicates.
At 3% loss, a node had copied 2,280 of 4,500 large plans after 240 s and 48 MiB. `ChunkTimeout` now follows the chunks' arrival, and a transfer starts with two chunks.
The same copy took 160 s and 16 MiB. `SlowSnapshotTest` shows it.

**Regressions.** An independent tester (a model) of this fix found two. For 60 s after any congestion, one narrow link limited both its ends, although a third region could relay.
The budget now ignores saturated links while a majority has had no queue for 6 s. And plans waited up to 7 s after a repair; the rate now accelerates while the backlog is low, which leaves under 2 s.
A rerun then showed that a node whose stream had been taken over forwarded plans without a limit, and lost its majority. They now count in the window. Each has a test case.

**Cost.** What was sent before the first reaction must still drain. A sudden drop to between a third and a sixth of the load stopped verdicts for up to 10 s, and a larger drop takes longer.
On congested links a verdict takes 0.3 to 1 s. A sudden increase of all delays by 300 ms can count as congestion for some seconds.
