# A test's paused node still reads a request

Reports: a failed CI run
Status: fixed

`test_write_that_waits_in_a_paused_node_expires_with_or_without_a_stated_deadline` failed in one of three full runs: its first request got 504 instead of 503.

**Cause.** The test was wrong. The node logged 3.8 s in the replica for that request, so it had read and submitted it before the pause. `kill` returns before the threads have stopped, which takes a while on a busy machine.

**Fix.** The harness waits until every thread is stopped, for all tests. No assertion, limit or workload changed. No second reader has checked this change.
