# A stalled load, or a failed background thread, leaves the node running

Reports: v4 core 7
Status: fixed

The hung start of the [damaged manifest](bug-manifest-damage-erases-store.md) showed that no stall detector runs during a load, although the manual promises an exit within 2 minutes. A review of all threads then found five that could end unnoticed: the scrub, the space reclaimer, the admission control, and the periodic tasks of the monitor and of the layout manager, which an executor silently stops repeating.

**Fix.** Those threads now fail the node. `LoadWatchdog` ends a load that makes no progress for 120 s.

| measure of progress | assessment |
|---|---|
| a deadline | A format's migration or a wait for peers may take any time |
| a counter in each phase | Ten phases in three modules, and a forgotten one ends every large start |
| CPU time | The hung open used a whole core |
| **the bytes that the load's threads allocate** | Chosen. It misses only an endless loop that allocates |

**Rejected.** A default handler for uncaught exceptions: a request that makes a pool's thread throw would end every node that it is sent to.

**Test.** `LoadWatchdogTest`. The five threads have no test, because only a defect makes them fail.
