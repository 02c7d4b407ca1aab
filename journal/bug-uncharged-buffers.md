# Unfinished requests and unread answers end the node, or block other clients

Reports: guards 2, guards 3, guards 13, requests 2, requests 3, requests 5
Status: fixed

An independent tester (a model) found them, in the area guards. Without a token, unfinished requests of 16 KiB ended the node with an `OutOfMemoryError`, larger
ones took the budget that the authority's closures need, and idle gRPC calls took every gRPC connection. With scope `plans`, unread listings and plans ended the node.

The token was checked only after the body. Small bodies, gRPC's partial messages and complete answers were not charged, and a listed plan counted as 1 KiB
whatever its size. gRPC connections were never evicted, and calls had no timeout.

Both servers now check the token at the headers. HTTP discards the body of a request without a valid one, and gRPC reads no message. `BufferBudget` charges heads,
bodies, partial messages, answers and feed chunks to their operator, who gets half of each quota. Small buffers, and clients without a verified token, have quotas of their own.
A read over its quota gets 429. The answer to a write cannot be refused, so it is written, and its stream or connection is closed unless the client takes it within
3 s (0.25 s for a small HTTP answer). gRPC connections without a token are evicted first, and closed if they keep streams open, and a request must arrive within 2 minutes. A gRPC page with content ends at 16 MiB.

A first attempt evicted a gRPC connection through its handler, which waits for the client, so the tester's script still showed the bug. Eviction now closes the socket.

A further tester ended the node with unfinished HTTP/1.1 heads of 5,300 fields each, which the decoder holds. `ChargedRequestDecoder` now charges them, and `Http1Handler` those of pipelined requests.
That tester also filled gRPC streams with messages that their calls had not requested, which `UnreadInputMeter` now charges, and the header tables
of HTTP/2 connections without a token, which now have 4 KiB until a valid token arrives.

Tests: `BufferLimitsTest` and `ConnectionLimitTest.evictsConnectionWhoseHandlerWouldWaitForItsClient`; each case failed before the fix.

Cost: up to two reservations under a lock for each request of a busy HTTP/2 connection, and a timer for each gRPC call (unmeasured). Two operators together can
still fill a quota. Buffers inside the TLS and HTTP libraries are bounded only for each connection.
