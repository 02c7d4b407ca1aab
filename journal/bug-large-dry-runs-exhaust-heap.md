# Dry runs of large plans end the node with OutOfMemoryError

Reports: v4 limits 1
Status: fixed

An independent tester (a model) filled the index to 78%, and let three operators each send 40 dry runs a second. A body had 1.3 kB, whose H3 parents stood for 96,040 cells. The node exited after 20 to 31 s.

**Cause.** An expansion was charged only to the operator's rate. The decoded plan of 0.8 MB then waited for up to 30 s behind that operator's other reads, outside every memory budget.

**Fix.** Each expansion reserves its bytes beforehand, in a quota of 128 MiB of which one operator gets half, until its request has ended. That covers every call over HTTP and gRPC, since all expansions pass one listener.
The request's own lease was not used: it ends with the client's connection, while the queued plan does not.

**Test.** `ExpansionLimitTest`. The tester's script shows the exit on 0.4.0.

**Not covered.** The cells that a node computes from coordinates are not reserved.

**Cost.** One operator can have about 17 closures of the largest size open at a node. Requests without parents pay nothing.
