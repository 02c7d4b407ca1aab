# A read that waits for a verdict holds up all heavy reads and flights of its operator

Reports: record 3
Status: fixed

An independent tester (a model) found it, in the record of clients' requests. In another shard's outage, a map polled an area with a deferred plan. The operator's
clearances and `POST /v1/flights` elsewhere then got no answer, and a flight was booked 80 s after its client had left.

`ReadScheduler` runs one step of an operator at a time, and each poll spent its 5 s of waiting inside its step. Queued steps never expired.

A query of an engine now takes the operator's turn only to start and to pay. While it runs, it holds up only that operator's queries of the same kind. It is dropped if its client has left, and gets 429 after 30 s in the queue. A conversion of coordinates is
refused once its request is closed or 30 s old, so its flight is not filed late.

Test: `ReplicaCallsTest.listsPlansWhileLargeReadOfSameAccountWaits`. The two limits of 30 s have no test.

Cost: two more scheduler steps for each such query (unmeasured). A large dry run that waits still delays the operator's other large dry runs by 5 s.
