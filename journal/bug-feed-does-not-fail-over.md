# The client's feed does not fail over to every node

Reports: clients 13, clients 26, client 3
Status: fixed

An independent tester (a model), area clients, saw `watch` exit although other nodes served: after a layout change, and in an outage of its first endpoint's shard.

**Cause.** A feed kept the addresses of one shard from the moment of its opening.

**Fix.** It takes all addresses from the layout cache at each opening, and keeps that cache current. Addresses that have failed are tried in the order of
their failures; before, a feed that every node ended returned to the first one each time. If no node sends an event within the timeout, `takeEvent` now fails
with the last error instead of reconnecting silently for ever.

**Test.** `ClientOutcomeTest.movesFeedToNodeOfOtherShard` and `reportsErrorThatEndsFeedAtEveryNode`, which failed before. Only the tester's script covers the layout change.

**Cost.** An open feed reads `/v1/cluster` every 10 s.

In my first version one node's silence counted toward the timeout, so `watch --timeout-s 5` never failed over, as a tester of the area client found. It no longer does
(`movesFeedAfterSilenceAsLongAsTimeout`).
