# A bulk gRPC client loses its connection

Reports: final 3
Status: fixed

An independent tester (a model), area final, found this.
About 150 concurrent bulk `SubmitPlans` calls on one connection make the node close it without a status.

**Cause.** [The limit on buffers](bug-uncharged-buffers.md) caused this: `UnreadInputMeter` closes a connection whose granted flow-control windows fill beyond the quota.

**Fix.** Flow control now bounds the input. A stream's window is 64 KiB in place of 1 MiB or more, and a `SubmitPlans` call reserves it at its start or gets `RESOURCE_EXHAUSTED`.
Busy streams get 1 MiB from a budget of their own. Only unreserved input can close a connection. Shrinking granted windows was not built, because the client may already have used them.

**Test.** `BufferLimitsTest` and `lab/known-bugs/run.py bulk-grpc-connection-closed`, in which all 150 calls end with `OK`.

**Cost.** An operator can have about 2,000 such calls at a node, and 26 large windows. A stream carries at most one window in each round trip (unmeasured).
