# A bulk gRPC client loses its connection

Reports: final 3
Status: open

An independent tester (a model), area final, found this.
About 150 concurrent bulk `SubmitPlans` calls on one connection make the node close it without a status.

**Cause.** [The limit on buffers](bug-uncharged-buffers.md) caused this: `UnreadInputMeter` closes a connection whose granted flow-control windows fill beyond the quota. That fix stays, because without it one operator exhausts the node's direct memory.

**Fix.** None has been tried yet.

**Test.** `lab/known-bugs/run.py bulk-grpc-connection-closed`, which expects the failure.
