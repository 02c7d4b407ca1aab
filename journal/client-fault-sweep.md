# One table of faults against every writing call

**Problem.** Testers found one call after another that reported a saved plan as refused, or ignored its timeout. Each had tests of its own faults, so a
fault that one client handled was missing from the next.

**Decision.** `test_client_faults.py` runs eight faults against 17 calls: six of the Python client, nine commands, and both examples. A gateway before
one real node injects the fault. "Done" must have saved exactly the call's plans, "refused" none, and no call may outlast its timeout by 10 s. The
examples have no timeout, and so skip the two faults that last.

| option | result |
|---|---|
| Real faults: pauses, tokens that expire, wrong clocks | The testers' scripts take 40 to 110 s each, and the expiring token misses its window of 0.4 s on a loaded machine. |
| One process for each command | 50 s for one fault on three loaded cores, nearly all of it the JVMs' starts. |
| One JVM for all commands (`CommandRunner.java`) | 90 s for all eight faults, on three cores that a build shared. Chosen. |

The commands stand for the Java client. They reach each of its writes but the single `submitFlight`, which `ClientOutcomeTest` covers with a mock.

**What it showed.** If `close-area` cannot list the flights after its verdict, it exits with 1, and says that the area is frozen. That stays, because the
flights' operators are still to be told; the test requires that message.

## Open leads

These were not reproduced as wrong outcomes. The Java client gives up an attempt after 10 s, so a page that a slow link cannot carry in that time needs a longer `attemptTimeout`. It [had](bug-client-overloads-configured-node.md) one retry budget for all shards,
so an outage can delay other calls' failover. `typescript-fetch` truncates times to milliseconds, so a plan with finer times that it reads and resends is another plan.
