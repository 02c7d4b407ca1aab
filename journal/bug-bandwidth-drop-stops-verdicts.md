# A sudden loss of bandwidth stops verdicts for seconds

Reports: K32
Status: partly fixed

The project's own runs showed seconds without verdicts after a cap, and 1 s of 503 after UDP was blocked.

**Cause.** A link measures its capacity from echoes, which cross the new queue twice. Until then its member kept appending, and every verdict waited for those entries. The receiver ignored a rise of the delay above 5 ms, and so saw no queue on a slow link.
A blocked path was left only after 200 ms and two round trips, when the peer had just become unreachable.

**Fix.** Appends wait while every majority includes a link that has a queue or a gap, and echoes that are 100 ms overdue, or 600 ms once its capacity is measured. A large rise counts as 5 ms. A path on which nothing arrives is left after 200 ms.

| simulated; 300 kB/s on links that fall to 60; eight seeds | highest watermark lag before | after |
|---|---|---|
| queue of 50 ms | 2.4 to 3.0 s | 1.3 to 1.8 s |
| queue of 1 s | 8.3 to 9.1 s | 1.9 to 2.2 s |

**Failed.** With the rule only for links without a measured capacity, the second row was 2.5 to 3.4 s: the first backlog that a link reports is too low.

**Remains.** What is appended in the first round trip and 100 ms must pass. After a fall to a fifth that exceeds the lag of 1.5 s at which nodes answer 503. A fall to 40% stays below it.
**On real nodes the gain is not shown.** Three whose links fell from 1.1 to 0.28 Mbit/s, with a queue of 1 s, decided nothing for 8 s before these changes, and for at least 9 s after them, in single runs.
The simulation lacks their TCP fallback and its probes. Keeping a path valid for 2 s while it has a queue gave 7 s, and was not kept. Blocking UDP under them caused no 503 in three tries.

**Tests.** `NarrowLinkTest.stopsAppendingBeforeTheNewCapacityIsMeasured` and `PathValidatorTest.invalidatesSilentPathWithoutWaitingForRetransmissions`. `lagsBeyondTheLimitWhenCapacityFallsToOneFifth` shows what remains.
