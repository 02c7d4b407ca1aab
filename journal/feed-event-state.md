# The state from which a feed's event is computed

## Problem

Events are not stored. A node derives them from the plans whenever a subscriber reads, and 0.4.0 derived `covered` and `reopened` from the present.
So [a resumed feed differed from an unbroken one](bug-resumed-feed-omits-reopening.md), and the checker of recorded runs had to allow that.

## Options

| option | assessment |
|---|---|
| take only `reopened` from the position, as the tester suggested | not built: a replay would still report the lifting of a closure that it never reported |
| name the flights of both the position and the present | not built: two replays would differ |
| store the lists with the verdict | not built: a new format, and a closure's verdict would wait for every flight under it |
| **the flights that were active at the plan's position** | chosen: a store keeps the position of each replacement, so it can answer for any position |

A replay can now name a flight that was replaced later. That plan's event follows in order, as it does in an unbroken feed.

## Which time

A flight that has already passed through the area is not covered, so the lists need a time.

| time | assessment |
|---|---|
| the node's clock | differs between reads, and a fast clock hides a closure |
| the plan's filing time | equal everywhere, but a shard whose clocks step ahead stamps a wrong one, which would hide flights of the next minutes |
| **the plan's position** | chosen: equal everywhere, and it does not follow a step of over 5 minutes until `confirm-time` |

An independent tester (a model) broke this: after fast clocks are corrected, positions *lead* for minutes, and feeds omitted a closure over a flight that began in 99 s. 0.4.0 did not.
The time is now the earlier of the position and the service time (`FeedOutageTest.sendsClosureThatHasEndedByItsPosition`). So a replay after the lead can omit a flight that has ended by then.

While positions lag, a closure whose window starts in the past also names the flights that passed through it during the lag. That errs towards a notice.

## Where it is read

The engine answers at an exact position for a few seconds, so a live feed asks it as before. A position that is 2 s below the page's is read from the stores, without asking the engine, in [one scan for each zone](bug-replay-scans-zone-for-each-closure.md).
That scan omits archived plans, which ended before any position at which a feed may start. Early events still skip a closure that is known to be lifted, because the lifting is never sent early.

## Sweep

`test_feed_resumption.py` files seeded flights, amendments, closures and withdrawals across an archive, a layout change and a shard's outage. It resumes feeds through HTTP, gRPC, Java and Python, and compares them with a model.
CI runs one seed, and resumes after every fifth event; `FEED_SEED` and `FEED_EVENTS_PER_CONNECTION` select others. Its one unexplained failure was [a bug](bug-early-feed-reads-stubs-of-failed-shard.md).
