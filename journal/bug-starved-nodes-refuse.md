# Nodes that lack CPU time answer 503

Reports: K27, K28, K59
Status: open in part

Measurements found that the rush on one machine collapsed while the host withheld some of its cores. Nodes lost their majority, and answered 503 or 504. Spinning processes beside twelve nodes reproduce it.

| cause | fix | test |
|---|---|---|
| A starved node's delay jumps between samples. The controller clamped each step, so the steps for the jumps cancelled, and the rate stayed high at a delay of a second | The rate follows a delay that changes by at most 29 ms in an interval | `NodeRateControllerTest` |
| A report that was 200 ms late counted as no delay, and the starved threads send the reports | It holds for 1.5 s; a node reports the end of its delay anyway | `GroupDelayTest` |
| A silent region counted as one with spare capacity. With five silent, each survivor sent its clients to the others | The median omits silent regions | `GroupDelayTest` |
| A node that fell behind reported no delay, so the group raised its rate and left the next one behind | It reports its partitions' delay, unless it has restarted | none |
| Echoes that were 400 ms late cost the majority, although they kept arriving | While they advance, the *reported* majority lasts up to 600 ms longer, as on a congested link | `StarvationTest` |
| A plan that no node could stamp during an election got 503 at once | At a healthy node it waits up to 600 ms | `ProposalRetryTest`, `AcknowledgementScheduleTest` |

Extending the protocol's own majority failed `NarrowLinkTest`: its loss also stops appends before a narrow link is detected. So appends still pause, and plans wait for them.

`ShareControllerTest` again requires a load of at most 0.85. The margin for steering now grows only with the part of the other node's delay that exceeds the target, which is also what the manual says. That was not measured by itself.

**Open.** A slow minority limits nobody, by design. When all nodes share one starved machine, the slower ones thus fall 1.5 s behind and answer 503, and their clients' retries load the others. It has no test in CI.
