# During an upgrade, a sync of 0.4.0 erases the permits of renamed zones

Reports: v5 airspace 4
Status: open

An independent tester (a model) sent one file with two zones named `Prison` to an upgraded node, and then to a node of 0.4.0. The first renamed both. The second cancelled them and added them again, without permits or `binds_emergencies`.

**Cause.** The [new references](zone-identity.md) of unnamed and equally named zones are written before `cluster finalize`. A rollback has the same effect.

**Not built.** Keep a stored reference of 0.4.0 until cluster version 6 is active. The difficulty is to tell that renaming from a publisher's, and from renumbered rows, whose old references would collide with those of new zones.
Meanwhile the changelog says to run no sync during the upgrade. `test_sync_of_the_earlier_release_keeps_the_permits_of_equally_named_zones` expects the bug.
