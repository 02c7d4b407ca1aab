# A layout change that did not fit ended a shard's nodes, or could not be aborted

Reports: tools 1, tools 2, tools 4
Status: fixed

An independent tester (a model) of the operator's tools found all three. With one shard at 78% of its index limit and three empty ones, `layout change` passed its
check, and the copy ended that shard's nodes with an `OutOfMemoryError`. With a nearly full disk, the copy used up the reserve. Then the switch, `layout abort` and
emergency flights were all refused. And after an archive, a change was refused for space that the store no longer took.

| cause | fix |
|---|---|
| The check used the mean of all shards | Under an unchanged map it uses the shard's own size |
| Nothing acted when an estimate was wrong | Both generations count against a node's index limit. There, and at its disk reserve, the node pauses the copy and the command aborts the change |
| An exhausted shard refused every plan, also those that free space | It takes a handover, an abandonment and an archive change at every level |
| A store's size included the holes of archived plans | It subtracts them |

`LayoutSpaceTest` and `HealthScheduleTest.admitsAbandonmentOfLayoutChangeWhenDisksAreExhausted` failed before the fix.
`LayoutScheduleTest.pausesCopyAndCountsBothGenerationsWhileNodeIsShortOfSpace` covers the pause. `StorePruningTest` compares the new estimate with `du`.

Under a new map the estimate is still the mean, so such a change can be aborted after it has copied for a while. The shard may refuse reservations until the copy is deleted.
A change that used to complete in the heap's slack above the limit is now aborted.
