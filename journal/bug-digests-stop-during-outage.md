# Digests were not compared during another shard's outage

Reports: known
Status: fixed

**Cause.** A digest covered every plan through a position, so reports ended below the first [deferred attempt](deferred-attempts.md). A node that diverged above it served until the outage ended.

| option | assessment |
|---|---|
| the whole history, with a hash of the deferred attempts | one verdict that only some regions got before the outage makes all later digests incomparable |
| only the 2 s intervals without a deferred attempt | under load, every interval has a plan that depends on an undecided one |
| **a range, with the undecided attempts in it** | chosen |

**Fix.** A digest is a sum, so that of a range is a difference. A report covers the last 2 s and, before that, the positions above every undecided attempt; without one, that is the whole history, as before.
It lists the undecided positions in its range, and the receiver compares only if its own are the same. They are not hashed, because a collision could stop a correct node.

An interval in which two nodes lack different verdicts is compared when those arrive, since the digests then cover the whole history again.

**Test.** `ShardOutageTest.stopsNodeThatDivergesDuringOutage` failed before, with and without further deferrals. In 300 simulator seeds with 18,438 deferred attempts, every promise held.
