# A dry run counts its own plan, and alternatives exceed their applied set

Reports: rules 13, history 13
Status: fixed

Independent testers (models) of the rules and of histories saw the dry run of a large pending plan excluded by that plan itself, and alternatives
that reflected plans above their `applied_set`.

`ReadSlicer` looked for the saved verdict only before it waited for undecided plans. A dry run now waits for its own plan's verdict.

The search for alternatives ran each batch at the newest position. `AlternativeSearch` now uses one. If an engine forgets that position, the search
moves to a later one, and repeats the dry runs whose cores have lost a member.

A review also found that the search trusted a stated `exit_freeze_windows`, and lacked the true ones. Each candidate now gets those of its submission.

Tests: `LargeReadScheduleTest.largeDryRunOfPendingPlanReportsItsVerdict`, `AlternativeSearchTest` and
`AirborneClusterTest.exitPassesOtherPartsOfItsClosureAndNoOtherFreeze`.

Cost (unmeasured): the searches for a delay and for a layer run one after the other.
