# The clients' feeds drop a reopening, stall at a large event, or end silently

Reports: v4 clients 7, v5 clients 5, and a lead of v5 clients
Status: fixed

Independent testers (models) found these faults:

| how it showed | cause | fix |
|---|---|---|
| In another shard's outage, the Java feed and `watch` dropped a reopening. | An early event's repetition counted as new only for new `covered` or `replaced` ids. | `reopened` ids count too. |
| At 1 Mbit/s, the Java feed never passed an event of 870 kB. | The idle timeout of 5 s applied to a whole line. | It applies to each read of the body. |
| After one error, Python's feed ended silently. | An exception ends a generator. | The next iteration resumes at `after`. |
| By reading, 100 Python feeds blocked all other calls. | That is the size of `httpx`'s pool. | The pool has no limit. |

**Tests.** `ClientOutcomeTest` (`deliversReopeningThatRepeatsEarlyClosure`, `deliversEventWhoseTransferOutlastsIdleTimeout`) and
`test_feed_resumes_at_the_iteration_after_an_error`. The testers' scripts show the first two on 0.4.0. The pool's limit has no test.

**Cost.** None; the Java feed sets one timer for each read instead of each line.
