# One operator fills queues that all operators share

Reports: v4 limits, leads
Status: fixed

An independent tester (a model) saw the first two once each, and another read the last. [The sweep](charged-work.md) showed the others.

| what went wrong | cause | fix | test |
|---|---|---|---|
| Large dry runs blocked `/metrics` for 90 s, and an emergency for 12 s | Two workers with one queue | Shares by measured time, and reserved threads | `WorkerPoolTest`, `UrgentRequestTest` |
| Waiting reads got another operator's clearances refused | One limit, which refused the newest read | A slow read fails instead | `WaitingReadsTest` |
| Certificates delayed closures by 0.6 to 1.2 s | The read worker took pages in order | Lookups go first | `CoordinatorTest.answersLookupBeforeQueuedScans` |
| Large flights and their amendments delayed all plans by 1 to 2 s | Nothing bounded them before the deciding threads | A window | `LargePlanQueueTest` |
| Eight operators' feeds, or one's syncs of zones, kept out all others | Limits without shares | A reserve of 500 feeds; syncs take turns | `SharedQuotaTest`; none for syncs |
| A periodic task could stop silently | An executor ends a task that throws | `PeriodicTask` logs, and repeats it | `PeriodicTaskTest` |

By reading, the search for alternatives and the later pages of any read outlived their clients, listings had no limit on their wait, and an operator's batches all took turns until each had timed out.
`ReplicaCallsTest.endsScanWhoseClientHasLeft` tests the first. The others, and the order of large reads in `PartitionReader`, have no test of their own.
