# The JavaScript example reported a booked flight as failed

Reports: third record 8
Status: fixed

An independent tester (a model), area clients, dropped the answers to `examples/file-flight.mjs` for 2 s. It failed although its flight was booked.

**Cause.** It retried a connection fault at once, and its last error did not tell an unknown outcome from a refusal.

**Fix.** It waits a second between attempts. After an unknown outcome its error says so, and holds the plan to resend.

**Test.** `lab/known-bugs/run.py example-retries-without-delay`, which failed before.

**Cost.** The example takes a second longer to fail over.
