# The Python client spent its timeout on three silent nodes

Reports: v7 clients 4
Status: fixed

An independent tester (a model) paused the first three of seven nodes. A call ended after 30 s without having tried a healthy one. It needs endpoints that accept a connection and then stay silent: an insecure cluster, or gateways.

**Cause.** Each silence doubled the next attempt's timeout, for a request that is slow on every node: 5, 10 and 20 s.

**Fix.** The timeout doubles only if that node then passes a health check within 0.8 s. Doubling once in each round was rejected: with twelve endpoints, a slow request would never get more than 5 s.

**Tests.** `test_five_silent_nodes_leave_time_for_the_sixth`, and `test_request_that_is_slow_on_every_node_gets_a_longer_timeout` for the reason of the doubling.

**Cost.** A silent node takes 5.8 s instead of 5, so five of them just fit into a call. A slow request makes one more small one.
