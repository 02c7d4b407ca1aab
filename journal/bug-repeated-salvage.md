# A repeated salvage dropped, hid or refused plans

Reports: v4 maintenance 1, 3 and 4
Status: fixed

An independent tester (a model) salvaged again after `restore --adopt`, with a later disk and the first result, as the manual says. Three admitted flights in that disk's log were dropped while every partition was `complete`.
With them in its store, the disk was refused as another history. With a disk of the healthy shard, `cut` moved above missing plans.

**Cause.** The first result counted as a complete backup of every zone.

**Fix.** It covers only what its inputs covered, keeps its attempts in doubt, and loses the plans that it filed. See [the design](salvage-sources.md).

**Tests.** `RepeatedSalvageTest`, also with a result in the form of 0.4.0. `RandomSalvageTest` now adopts, requires an equal report from a second salvage, and adds later disks. The tester's three scripts showed the bugs on 0.4.0, and pass.

**Cost.** The header grows by the attempts in doubt.
