# How does a repeated closure leave one freeze?

`--end +2h` gives each run another window, and so another plan. The command remembered its undecided windows in a file, and the console in memory. After
[five rounds of fixes](bug-delayed-request-leaves-second-freeze.md), another session file, a concurrent run or a reload still left a freeze that the printed `cancel` line missed.

Release 0.5.0 replaced the limit of 5 s and the read by area with [leases and labels](closure-leases.md), and [changed what a repetition is](bug-repeated-closure-leaves-second-freeze.md).

## Options

Only the last was built; the others are reasoned.

| option | why not |
|---|---|
| Round the window, so that repetitions have one id | Runs on both sides of any boundary still differ. |
| A rule that excludes an equal freeze | It changes the serial rule, which outside checkers implement. |
| A first plan without effect, which each closure must replace | Atomic, but every feed, listing and quota sees a plan that means nothing, and scope `plans` cannot file it for a declaration. |
| Read, file and read again on the server | Chosen. |

## Design

`ClosureFiling` lists the equal freezes, replaces those that it repeats by one over all their windows, and lists again until one covers the request.

| schedule | what handles it |
|---|---|
| A repetition after a lost answer | It extends the first freeze, or finds it sufficient. |
| Concurrent requests | The one with the higher position sees both in its second read, and merges them. |
| Its node fails before that read | `GET /v1/closures/{id}` names both, since their windows differ by under a minute. |
| A request arrives after the reopening | The cancellation is later than its `as_of`, so it files nothing. |
| A node pauses between the read and the filing | The plan gets no position more than 5 s after the read. Within those, the request is concurrent with the reopening, and may close the area again. |
| The user cancels the first run's id | The same read follows the extensions. |

The listing reads the store for one cell. A lookup by reference would need every shard, and the engine's area read waits for undecided plans there.

An extension keeps the earlier start. Moving it, as the command did, would open 14:00 to 15:00 when someone closes 14:00 to 16:00 and then 15:00 to 17:00: the server cannot know that the times were relative.
A window inside another is no repetition, so reopening today's closure does not lift next week's. Two declarations that together exceed 15 minutes stay two, and are cancelled together.

**A wrong guess.** We expected `as_of` alone to order a request and a reopening. `closesSameWindowAgainAfterEachReopening` failed: a closure just after its client's own cancellation counted as
delayed, and left the area open. A node's reported time is up to 100 ms old. A request then also followed every plan of its session, which [was wrong too](bug-repeated-closure-undoes-change.md).

Cost: two reads before the freeze is filed, and two after. Over HTTP, the median of 30 was 249 ms for a closure and 260 ms for an extension, against 50 ms for a plain freeze.
`close-area --withdraw` took 2.1, 2.6 and 7.9 s for 14, 16,859 and 352,281 cells. These are single runs of three regions and two shards on three cores of a heavily loaded machine.

## Tests

`RepeatedClosureClusterTest` has each row but the pause, for `close-area` and `declare` where they differ. It replaces the six tests of the local file in `ExitCodeClusterTest`.
`delayed_future_freeze_stays_active.py` is now `test_repeated_closure_lists_the_freeze_of_a_delayed_request`, and the `+5m` cases of `delayedRequestLeavesNoFreezeAfterReopening`.
