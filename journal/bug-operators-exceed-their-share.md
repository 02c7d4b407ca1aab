# Operators can take more than their share

Reports: known 18
Status: fixed

The project's earlier reviews recorded this.
The unfinished requests of two operators can take a node's whole budget of large requests.

**Cause.** Each operator may hold half of it.

**Fix.**

| report | result | test |
|---|---|---|
| Two operators fill a budget | The last quarter of each byte budget is for operators that hold less than 1/128 of it | `BufferLimitsTest` |
| Only the home partition checks the quotas | Reproduced. `QuotaProbe` asks the other partitions of a plan above 1,000 unit-triples or constrained cells | `QuotaScheduleTest` |
| Connections without a token hold uncharged TLS and header buffers | Their input counts toward 128 MiB, above which the oldest is closed | `ConnectionLimitTest` |
| A read with over 128 MiB of closures refuses itself with 429 | Its own reservation no longer counts against it. An answer above the whole budget gets 413 | `BufferLimitsTest` |
| A cancellation is not charged for its targets | Not changed here: `ByteBudget` and `TaskQueue` already charge them to the operator | `CoordinatorTest`, `TaskQueueTest` |

The third and fourth were found by reading, and shown only in those tests.

**Cost** (unmeasured). A large plan in several partitions takes one more hop within its region.
