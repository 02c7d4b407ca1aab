# Why can no withdrawal follow a clearance?

A withdrawal that was stamped in time [could commit after take-off](bug-late-withdrawal.md).

## Options

Only the last was built; the others are reasoned.

| option | why not |
|---|---|
| Bound the time until the commit | Impossible: a pause can fall between any check of the clock and the acknowledgement. |
| Confirm a withdrawal by a second entry | That entry can commit late too. |
| Save each clearance as a plan | It is exact at any time, but doubles the writes of every flight and needs a new rule version. |
| Clear only once `through` covers the withdrawal's deadline | Chosen. It needs no entry and no rule. |

Every withdrawal lies at or below its deadline, and nothing appears later at or below a reported `through`. A deadline at the start itself would allow no clearance before the start, so it is 30 s earlier.

## What the design had to add

- **Amendments.** A flight that is cleared 20 s before its start and amended 5 s later may be in the air, but its amendment had a deadline of its own. So "started" now begins
  at `valid_from` everywhere: for the amendment's deadline, for the commands' choice of targets, and for declarations.
- **Lagging positions.** After a downtime, positions never reach the deadline, which is in service time. The rule that calls an expired plan invalid had the same problem, so both now use `ClockLag.coversAllAttempts`.
  It costs 10 of the 30 s.
- **The first milliseconds.** A read just after `valid_from` waits for that position, instead of answering 503.
- **An emergency's answer** lists its closures after one local read. A failure or 1 s of waiting omits the list, because withholding that verdict would be worse; the clearance always has it.

Costs: on a heavily loaded machine, the median of 30 was 97 ms for an emergency's answer and 49 ms for a plain flight's. There is no preemption in a flight's last 30 s. An undecided withdrawal that also touches a failed shard keeps its other targets on the ground until that shard returns.

## Tests

| case, or former script | test |
|---|---|
| The late withdrawal, with a pause of the flight's shard or of another target's | `test_withdrawal_that_commits_after_the_start_follows_no_clearance`. With 0.3.0, the flight was both cleared and withdrawn in both cases |
| `split_clearance_fails_in_other_shard_outage.py` | `test_deadline_separates_withdrawal_from_clearance_during_an_unrelated_shard_outage` |
| `last_unlinked_part_is_cleared_without_first.py` | `TakeOffTest.closureOverAnyLegDeniesClearanceDespiteEqualReferences` and `deniesStoredPartOfSplitFlight` |
| `withdrawal_leaves_part_with_constraint.py` | A flight has no parts. `test_withdrawing_closure_keeps_the_freeze_of_a_plan_that_also_reserves_airspace` has the one plan |
| Isolation, a shard outage, four kinds of wrong clocks, lagging positions | `WithdrawalScheduleTest`: 120 deadlines in each |
| Load and random faults | `withdraw_at_deadline` in `lab/promise-check` |

Without the rule, all seven simulated cases fail. A rule that compares only the service time with the deadline passed them too, because a latest read ends near the clock.
So the tests do not show that `through` is needed while clocks step; that is argued, and `TakeOffTest.clearsNothingUntilPositionsCoverTheDeadline` only shows that it is asked.

In the first recorded run, a withdrawal just after its deadline got 503, with a message that blamed the majority. The status is right, since an earlier attempt may be undecided.
The message now says that, and the checker accepts this 503 from 1 s before the deadline, as it does the 400.

An independent review found that exemption too wide: every recorded withdrawal is within 0.1 s of its deadline, so it covered any 503. And on a healthy cluster, 5 of 100 withdrawals
in the last 80 ms still blamed the majority, because their position would have passed the deadline before the clock did. That refusal now names the deadline too, and the checker accepts no other.

## Under SIGKILL

An independent test, `test_clearance_races.py`, runs three regions of two shards with round trips of 80 ms. Each of 240 flights lies in either shard or in both, and half of the withdrawals also have a target in shard 1.
A withdrawal goes to a random node from 400 ms before to 100 ms after its deadline, and three requests for the clearance from 10 ms before it. Every 2 s of health, nodes are killed and restarted.
It also requires that a withdrawal with status 200 took effect, and that one with 400 or 503 did not.

| killed | flights cleared | withdrawn | both | withdrawals with 504 or no answer; of them saved |
|---|---|---|---|---|
| one region | 285 | 425 | 0 | 129; 0 |
| a majority of shard 1 | 263 | 204 | 0 | 155; 11 |
| all of shard 1 | 224 | 175 | 0 | 216; 5 |

Each row sums three runs with different seeds. Most of the unanswered withdrawals went to a node that was down, so few were in doubt.
