# A returning node misses a provisional suspension, or its end

Reports: K20, K55
Status: partly fixed

A review of the journal (by a model) listed this. A node that was cut off or paused accepted a provisionally suspended operator's plans for up to 10 s, or refused a resumed one's.

**Cause.** A node polls its peers in every tick while it has no majority, when those polls fail, and only every 10 s once it has one.

**Fix.** It also polls in the six ticks after it has regained its majority, or was paused. Polling every second at all times was rejected, because each poll costs two TLS handshakes.

**Test.** `test_node_learns_a_provisional_suspension_when_it_returns` fails on 0.4.0. Its first version failed once with the fix too: by the logs, that cut was shorter than one tick of 500 ms. It now lasts 1.5 s longer.

**Still open.** The node serves until its first poll returns, up to about 1 s. A node that the command cannot reach, but its peers can, still needs up to 10 s. No backup has a provisional suspension.
A fix is possible, and was not built: a node could push each new entry to its peers, with a message of cluster version 6. `test_node_that_the_command_does_not_reach_learns_a_provisional_suspension_within_2_s` expects the bug.

**Cost.** Ten more connections after each return.
