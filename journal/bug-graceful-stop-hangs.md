# SIGTERM sometimes hangs for 28 s

Reports: recovery 6
Status: fixed

An independent tester (a model) of recovery found it. An API thread stayed in `epoll_wait`, and the node halted with exit code 1 without closing its stores.

Netty's shutdown wakes only a thread that already blocks in its selector. An API thread sleeps between polls, and then blocked without another check.
A loop that is shutting down now reports that it has tasks, which Netty checks after it has armed the wake-up.

`ApiEventLoopsTest.stopsIfShutdownBeginsJustBeforeLoopBlocks` shows it. The cost, one volatile read in each check, was not measured.
