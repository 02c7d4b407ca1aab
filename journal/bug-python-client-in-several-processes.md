# The Python client fails with `multiprocessing`

Reports: public 9, and the forked clients of the same report
Status: fixed

An independent tester (a model) found two faults:

- Processes that forked from a used client read each other's answers from the inherited connection: 24 of 40 verdicts, 12 of them a false `admitted`.
- A `SkywayError` could not be unpickled, because its constructor's parameters differ from `args`, so `multiprocessing.Pool` never returned.

**Fix.** The transport and the feed compare the process id before each use, and open their own connections. A fork hook would miss servers that fork
in C. Errors are unpickled without their constructor.

**Tests.** `test_forked_process_opens_its_own_connection` and `test_errors_can_be_pickled`. The tester's checks show both on 0.4.0, and pass now.

**Cost.** None.
