# A recovering node opens its API early, and is slow to refuse

Reports: K33
Status: fixed

[Measurements](rejoin-time.md#five-nodes-at-once) found both. A restarted node opened its ports before it had caught up, and its 503 took up to 1.4 s at the median.

**Cause.** It gave up waiting if a majority's frames were not *timely* within 5 s, but a node that loads and compiles reads them late. It also took that count from a status that a busy partition publishes.
Before each 503 it verified the token, queued the request and parsed it, in cold code.

**Fix.** `RejoinMonitor` reads what the peers last said, however late. The ports open early only if peers answer, too few of them vote, and that has not improved for 5 s. The limit of 20 s stays, for monitoring.
A node that does not serve refuses an HTTP submission without waiting for its token. Reads and gRPC calls still wait for that.

**Tests.** `RejoinMonitorTest` and `EarlyRefusalMetricsTest.recoveringNodeRefusesAndCountsSubmissionWithoutReadingIt`. Neither symptom was reproduced on real nodes. At 1,500 plans/s, a lone restarted node's 503 had a p99 of 2 to 39 ms in each second before, and under 1 ms afterwards, but 58 ms in its first half second.

**Cost.** A node whose peers listen but send nothing opens its ports after 20 s instead of 5.
