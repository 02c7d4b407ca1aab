# Two seconds of packet loss stop the cluster for good

Reports: stress 1
Status: fixed

An independent tester (a model), area stress, policed each of twelve regions at twice its usual traffic. After 2 s of 0.5% loss, 4% of the
plans were decided, still a minute later.

**Cause.** A link that sees retransmissions sends each frame three times ([peer-transport.md](peer-transport.md)). The policers dropped the
excess, and those drops kept the copies on.

**Fix.** Copies hide random loss. So a link that loses packets, and whose peer replication finds late despite the copies, counts as congested.
After 0.75 s of that, `RedundancyBackoff` stops all of the node's copies for 40 s, which is longer than the loss detectors' memory. Each
repetition doubles that, up to 30 minutes. Lateness is measured by echoes, so both ends of a congested link stop.

A threshold on the loss rate would miss a shaper, which delays packets and drops few. Stopping only the late link could settle where the
other links' copies still cause loss. Neither was built.

**Test.** `RedundancyBackoffTest` models a link whose loss depends on the copies; two of its cases fail without the suspension. In the tester's
script (one run), 80% of the plans were decided in the 20 s after the fault, and all of them afterwards, with traffic back at 3.4 Mbit/s.

**Cost.** On such links the copies still cause about 4 s of refusals before they stop. While they are suspended, loss costs latency as it
does before they start. A peer that is late for another reason, on a lossy link, also suspends them.
