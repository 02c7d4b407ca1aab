# Requests with `max_delay_seconds` exhaust the heap

Reports: guards 7
Status: fixed

An independent tester (a model) of the guards ended a node with 100 concurrent flights of 10,000 reservations and 120 slots of delay.

Each request kept 121 shifted copies of its plan, but only its body was charged. `DelayCandidates` now builds each copy when it is
needed, and computes the ids in steps of the read scheduler.

Test: `DelayedFilingTest.waitingRequestsKeepNoCopyForEachDelay`.

Cost: a copy is built once for the lookup and once for its dry run (unmeasured). Such flights are still slow: in a rerun on
four busy cores the node survived, but 51 of the 100 requests had no answer within 240 s.

In 0.4.0, one run of 100 such flights on three nodes with two shared cores gave every verdict within 29 s.
