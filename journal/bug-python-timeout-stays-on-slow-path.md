# On a slow path, the Python client never raises an attempt's timeout

Reports: v8 users 7
Status: open

An independent tester (a model) delayed every call by 1 s, and one read by 6 s. The read failed after 30 s of attempts of 5 s, although its node was healthy. The earlier client answered it after 11.5 s.

**Cause.** This is a regression of [the fix for silent nodes](bug-python-client-waits-for-silent-nodes.md). The timeout doubles only if the node passes a health check within 0.8 s. By reading, a gateway that does not forward `/v1/health` has the same effect.

No fix was tried, and no test shows it. The timeout could also double after each round through the endpoints.
