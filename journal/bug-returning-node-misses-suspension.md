# A returning node misses a provisional suspension, or its end

Reports: K20, K55, v8 core 3, v6 late 8
Status: fixed

A review of the journal (by a model) listed this. A node that was cut off or paused accepted a provisionally suspended operator's plans for up to 10 s, or refused a resumed one's.

**Cause.** A node polls its peers in every tick while it has no majority, when those polls fail, and only every 10 s once it has one.

**Fix.** It also polls in the six ticks after it has regained its majority, or was paused. Polling every second at all times was rejected, because each poll costs two TLS handshakes.

**Test.** `test_node_learns_a_provisional_suspension_when_it_returns` fails on 0.4.0. Its first version failed once with the fix too: by the logs, that cut was shorter than one tick of 500 ms. It now lasts 1.5 s longer.

**A second fix.** A node that the command could not reach, but its peers could, still needed up to 10 s. Now a node that learns an entry polls in six ticks too, and sends its offer of layouts to a peer that lacks the entry. An offer makes its receiver poll.
Sending the entry itself was rejected: it needs a new message, and a removed node keeps a valid certificate. Telling all peers would take N² connections. If all others know the entry, a tick misses a node with a probability of about e⁻² in a large cluster.
`test_node_that_the_command_does_not_reach_learns_a_provisional_suspension_within_2_s` was an expected failure, and passes.

**A third fix.** A returning node still served until its first poll returned. An independent tester (a model) got up to 33 plans admitted in the 0.5 s after a pause, in 4 of 13 rounds, and none after a partition.

| option | assessment |
|---|---|
| Count the manual's 2 s from the node's return | A weaker promise |
| Refuse with 503 until the poll returns | A healthy node would refuse plans, or its health would have to wait too |
| Send a hash of the suspensions in the replication frames | A new message on the hottest path |
| **Hold new plans until a majority of the group has answered** | Chosen: `SuspensionRefresher`. It polls at once after a start, a pause or a loss of the majority of over 1 s |

The hold ends after 2 s without those answers, so that a node which is cut off again still refuses. A node whose datagrams pass, but no TCP connection, thus serves with what it knows.
`test_paused_node_admits_no_plan_of_an_operator_that_was_provisionally_suspended_meanwhile` failed before, and the tester's script now admits nothing in ten rounds. Its first version passed without the fix: it sent the plans during the pause, and all got 503.
`SuspensionRefresherTest` has the other triggers. No backup has a provisional suspension, as the manual says.

A further tester (a model) paused the last node of the failed shard. It asked only its dead group, and passed plans on to the healthy shard for 0.2 s. A node now also asks its region's other nodes; the test has that case.
A node of a shard without a majority that is restarted or cut off, and not paused, is held by neither trigger. It polls every 0.5 s, and that tester saw no plan admitted after a restart.

**Cost.** One connection to each other shard's node, and up to 21 more connections for each node after a return, and ten after a suspension. The first plans after a return wait for one TLS query to half of the group. Any other plan reads the clock once more.
