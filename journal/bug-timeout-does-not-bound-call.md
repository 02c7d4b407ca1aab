# A client's timeout does not bound a call

Reports: v4 clients 11, public 8
Status: fixed

Two independent testers (models) found that Python's `submit_flights` took its timeout once for each flight (31 s for 12 flights and a timeout of 3 s),
and that a slow answer had no limit (11 s). By reading, so did each page of a listing, the time request before a closure or sync in both clients, and
each batch of Java's `submitFlights`.

**Fix.** A call creates one deadline, and passes it to all its requests. The same cases take 3.1 s and 3.0 s.

- Python resends a batch's unfinished flights as one smaller batch. Serial resends with a shared deadline would let the first flight of a failed shard
  use all the time, and a thread for each flight would turn one refused request into 256.
- `httpx` limits each socket operation, and fixes that limit when the body starts. Checking the deadline between chunks would still overrun by one
  attempt's timeout, and would not cover an upload or name resolution. So the transfer runs in a thread, which the caller leaves at the deadline.
- Java's `submitFlights` takes any number of flights, so one deadline would fail a large call on a healthy cluster. Its timeout restarts after each
  batch without a transient failure. A Java listing still has one timeout for each page.

**Tests.** The faults "slow answer" and "pause after the verdict" of `test_client_faults.py`,
`test_batch_resends_only_its_unfinished_flights_until_one_timeout_ends` and `ClientOutcomeTest.sharesOneTimeoutAmongBatchesThatFail`. The testers'
scripts show the bug on 0.4.0.

**Cost.** A Python call to a mock took 0.8 to 1.4 ms of CPU, against 0.8 to 1.2 ms with 0.4.0 (three alternating runs of 1,000 calls on loaded
cores). With a new thread for each transfer it took 1.8 to 2.3 ms, so the threads are reused. A Python listing that needs longer than the timeout now fails.
