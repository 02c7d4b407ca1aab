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

**Runs.** Twelve secure regions, the emulator and the generator shared 32 EPYC cores at 40,000 operations/s. Processes spun from second 18 to 28 of 40. *Before* is ffb87025, and each row is one run. Only the last four were checked, and passed.

| spinning | build | stolen s | 503 in those 22 s | normal after | other |
|---|---|---|---|---|---|
| 32 | before | 49 | 384,000 | over 12 s | |
| | the first two fixes | 56 | 58,000 | 8 s | |
| 16 | before | 15 | 717,000 | over 12 s | |
| | nearly the first two and last two | 10 | 147,000 | 6 s | |
| 8 | before | 149 | 176 | at once | 3,300 more 503 earlier, with stolen time |
| | final (ee9696ca) | 90 | 42,000 | **over 12 s** | |
| none | before | 17 | 0 | | nodes' CPU time 755 s, p99 297 ms; 94 to 106 from second 12 |
| | final | 0 | 0 | | 630 s, p99 95 ms |

**The final build did worse than the old one in its only pair.** The time of the stolen seconds was not recorded, so that may be the host, or a regression by any change between those commits. It needs alternating runs.
Without spinning, the difference in CPU time follows the stolen time too; the runs show no cost, and no gain.

Three such pairs followed, all checked, beside 8 spinning processes on a dedicated machine of 32 cores. *New* is near 6fb3f38c, and *old* precedes the changes for overloads.

| | p99, ms | stolen s | CPU s |
|---|---|---|---|
| new | 124; 110; 107 | 6; 2; 1 | 696; 686; 651 |
| old | 546; 109; 101 | 48; 1; 1 | 770; 658; 641 |

Only the first old run had much stolen time, so a regression that needs stolen time is not ruled out.

`bookings` and `long-routes` did not collapse with either build, in single unchecked runs with 1 to 7 s stolen. Beside the bursts of `bookings`, the other operators' p99 of 2 s was 95 to 154 ms before and 95 to 160 after, with no refusal.
In `long-routes` it was up to 946 ms in the first 6 s and then 119 to 181 before, and 103 to 235 after. So their earlier collapses probably needed a lack of CPU time. Long routes and bursts together, beyond the 5% in `bookings`, were not run.

**Open.** A slow minority limits nobody, by design. When all nodes share one starved machine, the slower ones thus fall 1.5 s behind and answer 503, and their clients' retries load the others. `OverloadedShardTest.answers503AtSlowestNodeWhileAllLackCpuTime` expects those 503s. It has no retries, and needs a node that is 20 times slower than the others; at 6 times there was no 503.
