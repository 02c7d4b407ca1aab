# Retries keep a surge's requests in the sockets

Status: open

In a surge that saturates a node's API threads, clients that resend their refused requests make every request wait about 2 s. The overload outlasts an 8 s surge by 7 to 14 s.

**Cause.** A refusal takes about 15 µs of an API thread, half as much as a plan. Prompt refusals multiply the attempts, so the node leaves the queue in its sockets once it detects retries.

**Tried.** [input-backlog](input-backlog.md) has the designs and their figures. A fix needs a refusal of about 7 µs, or clients with a retry budget.

**Test.** `SaturatedApiTest.leavesRequestsInSocketsIfRefusedRequestsReturn` expects the delay.
