# A rejoin over full links refuses plans, or never ends

Reports: K31, K60
Status: partly fixed

An independent tester (a model) restarted a node on links of 2.5 Mbit/s. Once it voted, the group decided a fraction of its plans. On narrower links it never caught up.

**Cause.** Fetches fill a link to a backlog of 450 ms, and appends stop at 200. So a voter's catch-up displaced the appends, however much capacity was spare. A member that did not yet vote limited nothing, and so got only what was spare.

**Fix.** From a peer's return until a second after its last fetch, its link limits appends by their rate, to 80% of its capacity, and not by its backlog. That holds only while the other members form a majority, and are limited by their links too.

| simulated; two members append 300 kB/s each | before | after |
|---|---|---|
| links of 380 kB/s | up to 46% refused for 7 s | none refused; rejoined after 19 s instead of 14 |
| links of 310 kB/s | no rejoin in 25 s | 14% refused; rejoined in under 40 s |

**Remains.** The simulated snapshots bypass the links. On three real nodes with links of 1.3 times their traffic, a node that was down for longer than the log's retention got up to 80% of the plans refused with 429 for 7 s, and was not healthy after 30 s.
Probably its snapshot fills the link, because `BulkPacer` never goes below 1 MB/s. That was not traced.

The older rejoin test has margin now: with six sizes of payload, its member catches up in 4 to 5 s of the 60 that it has.

**Tests.** `NarrowLinkTest.catchesUpWithSpareCapacityAndBoundedShareOfTheRest`. `BulkPacerTest.fillsQueueOfLinkWithLittleSpareCapacity` expects that probable cause: on a link with 500 kB/s to spare, the queue grows by a second each second.
