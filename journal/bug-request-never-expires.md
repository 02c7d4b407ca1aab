# A request takes effect minutes after its client has given up

Reports: v4 clients 3, history 3, limits 3, lead L10, and the deadline's part of clients 1 and history 5
Status: fixed

Independent testers (models) found that the manual's crash recovery booked 8 of 8 orders twice after a node's pause of 65 s, that about 55 of 120 sampled delayed orders were filed over a minute after their
batch, and that an abandoned sync cancelled a newer closure after a pause of 6 s.

**Cause.** A submission had no age. A resumed node read old requests from its sockets and forwarded them to healthy shards, a sequencer stamped a forwarded proposal of any age, and rounds of delayed
flights queued without a bound.

**Fix.** Each attempt has a deadline, which every copy carries as a position; see [request-deadlines.md](request-deadlines.md). The planner drops an expired order before it searches for a delay.
A request that is still within its deadline can be overtaken, as in history 5, so closures and syncs need their own condition too.

**Tests.** `test_late_requests.py` holds each of ten writes, over HTTP and gRPC, in a paused node, before the node, across a downtime and across `confirm-time`, and then shows that the same request saves a
plan when it is in time. It also runs Python and `submit` with clocks 10 minutes wrong through a proxy. `WriteAttemptTest`, `ProposalRetryTest`, `PauseDetectorTest`, `RequestDeadlineTest` and
`DeadlineClockTest` have the single rules. Another holds a forwarded copy between two shards, which reproduces lead L10. These five system tests fail on 0.4.0. A sixth shows that shards whose service times are 400 s apart still forward plans. The testers' four
scripts pass; in that of limits 3, 54 of 120 sampled orders expired, and none was filed later.

**Cost.** A sync or a backlog that needs over 45 s, or longer than its client's attempt, ends with 504, and continues when it is sent again. After a pause of over 43 s a node refuses writes without a
deadline for about 2 s. The Python client makes one more request before its first write.

A sync of 5,000 zones (round trips of 70 ms) takes 9.0 s. Through Python, the first attempt expired at 5 s after 3,072 zones, and the second finished the rest, 9.8 s in all.

One node's CPU time for a resent plan over HTTP/2 at 20,000/s, in µs, in alternating runs on a shared machine: 22.9, 23.7 and 20.4 with 0.4.0; 23.8, 23.6 and 21.0 now; and 23.6, 27.0 and 19.8 with the header.
The differences are within the noise. New plans were not measured; they add one comparison in their partition.
