# A repeated closure invalidated an exit

Reports: third record 1
Status: fixed

An independent tester (a model), area clients, repeated `close-area` while a drone was leaving the area. The drone's next route was excluded, and it could state no new exit for 20 minutes.

**Cause.** The repetition files a freeze that starts now, and cancels the first. An exit passed only freezes that cover its own time. Any later closure over a leaving aircraft had that effect.

**Fix.** `ExitResolver` also passes a closure that covers what a target with the same exit reserves in the current slot. A new exit would pass that closure too, and the exit still ends after 10 minutes.

**Test.** `AirborneClusterTest.exitPassesLaterFreezeOnlyIfItCoversTheAircraft`, which failed before.

**Cost.** One more read of the targets for a plan with an exit.

**Retest.** An independent tester (a model) of this fix used a second amendment to enter an older freeze of which the flight held one cell. Only a freeze that was not in force at the exit's time now counts.
`AirborneClusterTest.repeatedExitPassesNoOlderFreezeBesideItsPosition` failed before.

That omitted a later closure with a backdated start. A freeze that was filed after a target with the same exit now counts too. `AirborneClusterTest.exitPassesLaterBackdatedFreezeOverAircraft` failed before.

A tester (a model) of that change passed an older freeze once the authority had amended it. A freeze that replaces a plan counts as filed later only if [its earlier versions](bug-backdated-closure-blocks-exit.md) do.
`AirborneClusterTest.exitPassesNoAmendmentOfOlderFreezeBesideItsPosition` failed before.
