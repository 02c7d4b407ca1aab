# An early `closure` event names a cancelled flight

Reports: v4 history 7, K10
Status: fixed

An independent tester (a model) diverted a flight to shard 1, cancelled it, and froze cells of both shards. While shard 1 was down, a resumed feed named the diversion in `covered`.

**Cause.** Shard 0 stores the diversion only because of its target, and never gets its cancellation. An ordered listing merges that copy with shard 1's. An unordered one lacks shard 1.

**Fix.** A partition lists a plan for an area only if one of the plan's own zones is there.

We had [rejected that](partial-reads.md), because it hides a closure from a diversion that is still active. But an early event already lacks every other flight that lies wholly in the failed shard,
and the feed repeats it in order with those. A mark for unconfirmed flights would be a new field that no client of 0.4.0 reads.

An early event can still name a flight whose replacement is undecided, or that the region's own node of the failed shard has missed. No reachable partition knows better, and omitting that flight could hide a closure from one that flies. The manual says so.

**Test.** `PartialReadScheduleTest.omitsCancelledAmendmentFromUnorderedAreaWhileItsShardIsDown`. The tester's script shows the bug on 0.4.0, and passes now.

**Cost.** An area's listing decodes a plan with targets once more outside its home partition.
