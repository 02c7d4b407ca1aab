# During an upgrade, a sync of 0.4.0 erases the permits of renamed zones

Reports: v5 airspace 4
Status: fixed

An independent tester (a model) sent one file with two zones named `Prison` to an upgraded node, and then to a node of 0.4.0. The first renamed both. The second cancelled them and added them again, without permits or `binds_emergencies`.

**Cause.** The [new references](zone-identity.md) of unnamed and equally named zones were written before `cluster finalize`. A rollback had the same effect.

**Fix.** Below cluster version 6, a sync files each plan under the reference that 0.4.0 would give it for the same files, with order numbers and repeated features. The matching stays the new one, so a permit still follows its zone, and a reordered file renames the closures.
The command reads the version from `/v1/status`.

The first idea was to keep whatever reference is stored. That cannot tell our renaming from a publisher's, and leaves 0.4.0 with references that its numbering of the present file would not produce.

**Tests.** `keepsTheReferencesOfTheEarlierReleaseUntilFinalization` failed in all five rows without the fix. `test_sync_of_the_earlier_release_keeps_the_permits_of_equally_named_zones` was an expected failure, and alternates the real releases.

**Cost.** One more request for each command. Until the finalization, a closure's reference holds no id. So a zone without a unique name whose outline changes loses its exemptions, with a warning, as in the first sync after an upgrade. 0.4.0 kept them by the file's order.
The command of 0.4.0 still renames such zones after the finalization, since it runs in the client.
