# A request that waited in a paused node outlives its gRPC deadline, or reopens a zone

Reports: v6 record 3 and 4
Status: fixed

An independent tester (a model) found two more users of the time at which a node *reads* a request, beside [the stated deadline](bug-long-deadline-ignores-pause.md).

- gRPC calls with a timeout of 2 s were saved 5 s after it, once their node resumed from a pause of 7 s.
- After a pause of 4 s, a sync without `as_of` cancelled a zone that a newer sync had closed, and a closure without it froze a reopened area.

**Fix.** The deadline now carries the request's earliest arrival.

- A missing `as_of` is that arrival, or the time of the request's session if that is later. A sync then reports the later change as a defect. A closure gets 503, because it may also be a new request, which must not be told that its area stays open.
- gRPC's timeout is shortened by the pause's length. Counting from the pause's start was rejected: a busy node drains for 15 s, and would refuse calls with a timeout of 5 s for 10 s after a collection of 1 s.

**Cost.** For 2 to 15 s after a pause of over 1 s, gRPC writes with a timeout below that pause get 503.

**Test.** `test_own_deadline_of_a_grpc_call_covers_a_pause_of_the_node` and `test_request_without_as_of_undoes_nothing_that_was_filed_while_its_node_was_paused` failed without the fix. Both of the tester's scripts pass.
