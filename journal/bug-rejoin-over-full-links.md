# A rejoin over full links refuses plans, or never ends

Reports: K31, K60
Status: fixed

An independent tester (a model) restarted a node on links of 2.5 Mbit/s. Once it voted, the group decided a fraction of its plans. On narrower links it never caught up.

**Cause.** Fetches fill a link to a backlog of 450 ms, and appends stop at 200. So a voter's catch-up displaced the appends, however much capacity was spare. A member that did not yet vote limited nothing, and so got only what was spare.

**Fix.** From a peer's return until a second after its last fetch, its link limits appends by their rate, to 80% of its capacity, and not by its backlog. That holds only while the other members form a majority, and are limited by their links too.

| simulated; two members append 300 kB/s each | before | after |
|---|---|---|
| links of 380 kB/s | up to 46% refused for 7 s | none refused; rejoined after 19 s instead of 14 |
| links of 310 kB/s | no rejoin in 25 s | 14% refused; rejoined in under 40 s |

The older rejoin test has margin now: with six sizes of payload, its member catches up in 4 to 5 s of the 60 that it has.

**Test.** `NarrowLinkTest.catchesUpWithSpareCapacityAndBoundedShareOfTheRest`.
