# A slewed clock is taken for congestion

Reports: v4 core 2
Status: fixed

An independent tester (a model) slewed one node's clocks by 8.3%, chrony's default maximum. On idle links that node answered only 503 and 429. With a third node down, the node with the correct clock did. A rate of 2% sufficed.

**Cause.** NTP slews the monotonic clock too, and a link compares the one-way times of two clocks. It allowed a drift of 0.1% at the sender and 1% at the receiver, and took the rest for a growing queue. The reported backlog then stopped appends.

**Fix.** A queue in either direction also lengthens the round trip, and a drift does not. Both estimates are now bounded by the rise of the round trip, and the excess raises the one-way base delay, so nothing accumulates. The packets are unchanged.

**Rejected.** Estimating the skew: NTP changes it at any moment, and a steadily growing queue looks the same in one direction. The round trip alone: it would slow a link whose opposite direction is congested.

**Remains.** Two clocks that are slewed in opposite directions by over 12% together lower the delivered share enough to count as congestion, though without a queue. A receiver of 0.4.0 still reports a false queue.

**Tests.** `takesNoSlewedClockForCongestion` and `fillsSaturatedPathWhileClockIsSlewed` in `LinkTest`; 8 of their 10 cases failed before. In the tester's script every plan now gets its verdict, in both directions and with a node down. The median latency is then 0.03 to 0.35 s on one node, against 0.01 s on the others.

**It was first reverted** (commit 8934a2a0), because `NarrowLinkTest.keepsCommittingAtTheRateOfTheLinks` then had a lag of 1.58 s, against its limit of 1.5, for twelve members on links of 200 kB/s. The fix was suspected, wrongly: without it, six
starting times of that case had lags of 0.6 to 2.2 s. With [smaller reports](link-cost.md) they have 0.55 to 0.70 s, and with the fix too 0.50 to 0.67. For three members at 60 kB/s, 40 starting times had a median of 0.47 s without the fix and 0.48 with it, and two of each exceeded 5 s.
So the fix is applied again, unchanged, and the tester's script passes with its default options.
