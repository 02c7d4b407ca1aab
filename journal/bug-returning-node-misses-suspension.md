# A returning node misses a provisional suspension, or its end

Reports: K20, K55
Status: partly fixed

A review of the journal (by a model) listed this. A node that was cut off or paused accepted a provisionally suspended operator's plans for up to 10 s, or refused a resumed one's.

**Cause.** A node polls its peers in every tick while it has no majority, when those polls fail, and only every 10 s once it has one.

**Fix.** It also polls in the six ticks after it has regained its majority, or was paused. Polling every second at all times was rejected, because each poll costs two TLS handshakes.

**Test.** `test_node_learns_a_provisional_suspension_when_it_returns` fails on 0.4.0. Its first version failed once with the fix too: by the logs, that cut was shorter than one tick of 500 ms. It now lasts 1.5 s longer.

**A second fix.** A node that the command could not reach, but its peers could, still needed up to 10 s. Now a node that learns an entry polls in six ticks too, and sends its offer of layouts to a peer that lacks the entry. An offer makes its receiver poll.
Sending the entry itself was rejected: it needs a new message, and a removed node keeps a valid certificate. Telling all peers would take N² connections. If all others know the entry, a tick misses a node with a probability of about e⁻² in a large cluster.
`test_node_that_the_command_does_not_reach_learns_a_provisional_suspension_within_2_s` was an expected failure, and passes.

**Still open.** A returning node serves until its first poll returns, for up to about 1 s, however old the suspension is. An independent tester (a model) showed about 0.5 s after a pause, and none in 13 rounds after a partition. No test in the tree hits that interval. No backup has a provisional suspension, as the manual says.

**Cost.** Ten more connections for each node after a return or a suspension.
