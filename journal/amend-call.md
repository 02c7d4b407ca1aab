# How is a flight changed exactly once?

## Problem

In 0.3.0 a client built each amendment itself. To delay a flight in the air it needed the passed route, which earlier amendments had omitted, so it read
their history and guessed whether each had been a shift or a change of the end. For a split flight it also guessed which plans belonged together, and
how far each had been shifted. Independent testers (models) broke every version of those guesses: 27 scripts and seven known issues remained. Only the
command had that logic, so HTTP and gRPC clients could not delay a flight safely.

## Decision

A flight is one plan. `POST /v1/plans/{id}/amend` makes a plan from one version and the request alone, and that plan replaces the version.
So the call is a compare-and-swap: a resend has the same id, and of different requests at most one is admitted. All options below were reasoned, not measured.

| question | chosen | rejected, and why |
|---|---|---|
| Which version changes? | The one in the path | The current one: a delayed copy would shift again |
| Whose clock clips the past? | The request's `as_of` | The node's: copies would get different ids, so one could be admitted after another was reported excluded |
| A client's clock is ahead | The node waits up to 3 s, and refuses only an unsaved plan beyond that | No tolerance: 400 for a few milliseconds of skew. Clipping at `as_of` − 2 s: in 1 of 30 requests the plan has a passed slot, which an exit does not pass |
| Where is the passed route? | `amendment.passed_route`: only the reservations that began before the slot of `as_of`, unclipped | The whole route: every amendment on the ground would double in size. Only the clipped pieces: each shift would split another reservation |
| A client edits a plan and copies its `amendment` | It is ignored unless it matches the reservations | A refusal would break programs that edit the plans that they read |
| A delay longer than the time since a diversion in the air | 400 | Joining the old route reserves cells that the aircraft has left, and grows with each diversion. Hovering at the first point is a guess |
| Does a diversion start in the air? | The request says so | Inferring it from the start time omits the climb of a flight that is late on the ground |
| `original_id` | An annotation that `PlanRouter` copies from the amended target, outside the plan's JSON | Following `replaces` on each read needs the shards of all earlier versions. A hashed field would change the ids of clients' own amendments |

**Exits.** The node used to find the closures over an aircraft by reading the freezes and the histories of both, and recorded their windows. Closures with
one window were then indistinguishable. Now the client states `exit.current`, and the rule passes the freezes over either position, with no lookup. Its time
must be within 30 s of the service time, or a triple that was booked for next month would open a standing freeze today. An amendment never inherits it.
One behaviour changed on purpose: an older freeze over the aircraft's present cell is passed too, as it would be by an exit that started there.

**Stored plans.** `flight_start`, `exit_freeze_windows` and `extended_parts` keep their effects. Only the deleted code guarded them, so new requests lose them.
`flight_parts` is refused instead: dropping it would clear one part as a whole flight.

## Cost

Median milliseconds of 15 successive shifts, on three cold nodes with TLS on one machine whose load average was 60 to 70. The differences between the columns are within that noise.

| flight | the same plan by `POST /v1/plans` | Java client | gRPC | command, without the JVM's start |
|---|---|---|---|---|
| 20 cells | 39 | 27 | 32 | 232 |
| 2,000 reservations, 240,000 triples | 227 | 180 | 217 | 270 |
| 9,577 cells, 958,000 triples | 77 | 66 | 68 | 149 |

`current` still takes one read for each later version: about 40 ms for the first of 75. A test that resent each of 250 requests took three minutes for that reason.
An index by `original_id` would remove it; flights have too few versions to pay for one.

## Wrong guesses

- The oldest amended target is not always the flight: a declared overstay can be older than the version that is replaced with it. Flights take precedence.
- A repeated shift could move a constraint's end past the last time that JSON can state, after which no client could list the plan. It is now refused.

## The deleted scripts

They were in `lab/known-bugs/clients/` at 9e396532.

| scripts | what still exists of the case | test |
|---|---|---|
| `shift_of_full_part_exceeds_limit` | a plan at the limits shifts by a fraction of a slot | `AmendmentClusterTest.flightAtLimitOf*` |
| `repeated_shift_moves_aligned_part` | a repetition shifts nothing | `AmendmentClusterTest.resentRequestShiftsOnceAndLoserLearnsCurrentVersion`, `ExitCodeClusterTest.repeatedAmendmentReportsTheSavedOne` |
| six `shift_repeats_*`, three `shift_skips_*`, `shift_refused_after_resize` | several clients shift, shorten and reroute one flight | `AmendmentModelTest.concurrentRequests*`, `AmendmentsTest.delayAfterRelease*` |
| `shift_fails_in_other_shard_outage`, `split_clearance_fails_in_other_shard_outage`, `extended_flight_changes_by_part_in_outage`, `reordered_part_needs_other_shard` | a flight needs only its own shards | `AmendmentModelTest.flightInHealthyShard*`, `WithdrawalOutageTest` |
| `excluded_split_emergency_withdraws_flight` | an excluded emergency withdraws nobody | `AmendmentClusterTest.excludedEmergencyWithdrawsNobody` |
| `last_unlinked_part_is_cleared_without_first`, `unlinked_flight_is_released_by_part`, `withdrawal_leaves_part_with_constraint` | stored parts are merged, and new ones refused | `MergePartsTest`, `TakeOffTest.deniesStoredPartOfSplitFlight`, `AmendmentsTest.refusesPart*`, `AmendmentClusterTest.refusesNewPart*` |
| `backdated_closure_ahead_blocks_exit`, `exit_with_earlier_closure_version`, `refiled_larger_closure_blocks_exit`, `withdrawing_closure_blocks_exit` | an exit passes the closure over the aircraft, whatever its history | `AirborneClusterTest.currentPositionPassesClosureOverAircraftAndNoOther` |
| two `exit_enters_freeze_*` | another freeze with the same window binds | the same test |
| `overlapping_freezes_block_exit` | each freeze of a plan is passed only if it covers a position | the same test; `AirborneClusterTest.commandStatesLaterPositionOfExitAsCurrent` |

## Under faults

`lab/promise-check` sends rival requests for each version, with duplicate and delayed copies and some with an `as_of` up to 90 s old. Its checker derives each version from the
request and the manual. Large plans name whole H3 parents, so it evaluates one representative of the cells that no plan distinguishes, and compares the cell counts separately:
a history takes 9 s. All runs had three secure regions, HTTP/2, a partition, a final kill of all nodes, and no violation.

| shards | other faults | saved plans | amendments (attempts) | large flights, closures |
|---|---|---|---|---|
| 2 | kills, pauses, a shard outage; before the two fixes | 4,529 | 694 (2,350) | 56, 22 |
| 2 | the same and random link failures | 6,112 | 762 (2,406) | 76, 29 |
| 1 | SIGTERM, a corrupt store, configuration changes | 4,740 | 449 (1,238) | 51, 28 |
| 2 | an upgrade from 0.1.0, SIGTERM, a killed majority | 5,095 | 486 | not counted |

The checker reports all 53 planted errors in the third history; 11 concern amendments and large plans. The first history passed because the checker followed the manual of that
time. Requests by hand found [the gap of a diversion](bug-diversion-frees-present-route.md) and [the late shift](bug-stale-amendment-frees-cleared-flight.md), and today's checker
reports both rules as broken in that history. The load has no coordinates, exits or gRPC.

A tester (a model) repeated this at ebb83fe45 with new seeds and two shards, looking for a gap, a second booking or lost airspace. Neither run had a violation.

| faults | admitted and excluded amendments |
|---|---|
| two shard outages, kills of a minority, a majority and all, random pauses | 430, 306 |
| a partition, erased and old disks, a shard outage, random link failures | 275, 260 |

Its reading of the tests found two that the rules for [stated progress](bug-amendment-trusts-stated-progress.md) had weakened. `AmendmentModelTest` accepted the refusal of any advance, release or diversion, and its outage case no longer
shifted a flight with a passed route. It now derives each permitted refusal from the version, and has that shift again. `AmendmentClusterTest` and `AlternativeSearchTest` were as strict as at fd3020e6.
