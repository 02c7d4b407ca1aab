# A gRPC error whose message ended with a space closed a client's connection

Reports: v7 record 2
Status: fixed

An independent tester (a model) saw it once, after a restart: `grpc-message` ended with `waiting for `, and Python's `h2` closed the connection with all its calls. Eight further restarts did not repeat it.

**Cause.** A node can hear every peer and still lack its majority, until their frames echo its own. The list of missing names was then empty. gRPC does not escape a space, and HTTP/2 forbids one at the end of a header.

**Fix.** Every gRPC description is stripped, and that state has a message of its own.

**Test.** `GrpcErrorsTest`.

**Cost.** None.
