# Two clocks

## Problem

One steered clock, the median of the wall clocks, stamped positions, evicted slots and validated windows. It never decreased. An independent
check set two of three wall clocks a year ahead for 2 s: every booked slot was evicted, and every current plan was refused as too old.
Restarts and a restore did not help, because the stored positions were a year ahead. One shared time server can cause this.

A node cannot tell a year of downtime from clocks that are a year ahead, however long it waits. So serving must not depend on a step of the
positions.

## Options

| option | result |
|---|---|
| Step after a timeout | An error that outlasts the timeout is as irreversible as before. |
| Wait for an operator after a large gap | Every long downtime becomes an outage that needs a command. |
| Let positions catch up at a bounded rate | Wrong clocks keep moving them ahead for as long as the error lasts. Members that started at different times stay apart, and each verdict waits for the lowest. Reasoned. |
| **A service time for validation, and a position clock that steps only if the whole gap fits a budget** | Chosen. |

A gap that does not fit stays as a lag of *whole seconds*. The fraction of a second still comes from the wall clocks, so nodes agree to
about a millisecond without steering by each other's steered clocks, which would feed the error of each delay estimate back. They follow
each other only by whole seconds.

## What each rule gains

A C++ model of three shard groups, outside the tree, ran 10,000 seeds of errors, restarts and downtimes. Positions were at most 537 s ahead,
and eviction is 70 minutes behind them. Each rule was then removed by itself, and each removal failed within the first four seeds.

| without | the model's violation | test |
|---|---|---|
| the 10 s delay of a step | a short error moves positions | `ignoresErrorsThatLastUnderTenSeconds` |
| the budget | a long error moves positions | `movesOnlyServiceTimeDuringErrorOfOneHour` |
| the start at the logged position | an error at a restart moves positions | `keepsPositionsThroughRestartWithWrongClocks` |
| validation by the service time | current plans are refused after a downtime | `decidesPlansAcrossShardsAfterYearOfDowntime` |
| steering of the fraction, or following by seconds | the shards stay apart | `servesWithCommonLagAfterYearOfDowntimeUntilOperatorStatesTime` |

## Changes to the modelled design

The model has one clock for each group, so it could not show these. They were found by reasoning; the model passed again with the first two.

- **Jitter would drain the budget.** The median moves at every flush, and each rise would be charged while 1% of the time refills. Time
  lost at half speed now returns to the budget, which thus bounds the net advance.
- With an empty budget, a gap of 1 ms would have become a lag of 1 s. A gap of up to 100 ms now takes whatever budget there is.
- **A machine whose monotonic clock stopped** would have been behind for 10 s, and every verdict would have waited for its watermark. A
  step that the wall clocks demand and that a voter has already taken now has no delay.
- A small error that has lasted 9 s must not carry a large one that begins then. The step is the smallest of the 10 s.

## Found by the simulator

Of the first 2,500 seeds with wrong clocks and downtimes, four failed, through two defects.

- **A remembered lead moved positions for good.** A shard that had removed its lag rejected a part from one that had not. The sender
  remembered the difference as that stream's lead, then stepped too, and stamped 2,000 s ahead. The remembered lead is now at most 2 s.
- **A saved plan was refused as ended** (three seeds). After a downtime its deadline had passed in service time, while its attempt was still
  undecided in the log. For 10 s of position time after the lag rises, such a plan now gets 503 instead of 400.

Two later seeds found a third. **A pause during a recovering member's first round trip** made half of the pause its clock offset, and its
position clock started 192 s and 2,511 s ahead. A round trip above 2 s no longer gives a sample.

The simulator's check of 400s is off while a majority of clocks is wrong. A seed's [second run](lasting-faults.md) resumes it after their correction.

## When a plan is invalid

Of 134,160 seeds, one gave 400 "has wholly ended" 0.4 s before a flight's end. The client resent it, and another node saved it.

The first guess was an amendment's deadline, which the router computes lazily. The plan had no target. A trace of both nodes showed the cause:
one position clock was 0.53 s behind, which rounds up to a lag of 1 s, and the other had no lag. The first node took "the deadline less
my lag" as the highest position of any attempt. That holds only if all nodes have one lag, and a skip of 23 minutes had used up the 10 s
that were allowed for them to agree.

| option | result |
|---|---|
| Round the lag down | Fixes this seed. Lags still differ, by any amount, while one is removed. |
| Ignore the lag, and wait until the positions pass the deadline | Needs no assumption. After a year's downtime, an ended flight gets 503 for a year. |
| **That, or 10 s past the lagged deadline on both the applied position and the node's clock** | Chosen. It is exact for lags up to 10 s. With a larger lag, a flight gets 503 instead of 400 for 10 s after its end. |

Three other checks read the clock but give no deadline: the horizon of 30 days, an exit's start and a contingency's flight. A node that was
behind, or cut off during a step of the clocks, refused a saved plan by them. Such a refusal now waits for a `latest` read of the plan, so it
costs a round trip, and is 503 on a minority.

## Between shards

Each group has its own median, and a plan across shards waits for the lowest. Each node asks one node of its region for its clocks every
100 ms, and moves its position clock toward the median of all shards' service times. A reply bounds the other clock by an interval as long as
the round trip, and the value nearest to the own clock counts, so correct clocks get no correction at all. The correction is limited to
100 ms: members of one group can hear different shards, and would otherwise differ by the whole error of a wrong one.

## Cost

A downtime of more than 5 minutes leaves a lag until an operator states the time. Expired slots stay in memory that much longer, and a
position no longer tells the time. A frame grew by 8 bytes.

## The rules as built

| | service time | position clock |
|---|---|---|
| used for | validating windows | stamps, watermarks, sessions and eviction |
| follows | the median of the members' wall clocks, corrected for link delay | the service time |
| backward | steps | runs at half speed |
| a step above 100 ms | goes as far as a majority of all members agrees, once that has lasted 10 s or another voter has taken it | is taken only if the whole gap fits a budget of 5 minutes, which refills at 1% of the time |
| starts from | the voters, or else the wall clocks of the members that answer | the voters, or else the logged positions. Only a first start or a restore takes the service time |

A gap above the budget stays as a *lag* of whole seconds. A member steps by whole seconds to any higher position clock of its group or
of another shard, but never past its service time. Shards also move their position clocks toward each other's median, by up to 100 ms.

| event | effect |
|---|---|
| a minority of wrong clocks, or any error of under 10 s while running | none |
| a longer error of a majority | Windows are validated against the wrong time until 10 s after its end. Positions move by at most the budget, and eviction is 70 minutes behind them. |
| a downtime of more than 5 minutes | a lag, until an operator confirms the time |
| a first start or a restore with a majority of clocks far ahead | It must be repeated with correct clocks. |

## Details as built

These rules and values of release 0.4.0 are too detailed for the [manual](../README.md#documentation).

Timeouts use only the monotonic clock. The *service time*, which validates windows, is the median of the members' wall clocks. It takes a step
above 100 ms only once a majority has agreed on it for 10 s, so a minority of wrong clocks has no effect. A recovering member that hears no voter waits until f + 1 clocks
bound their median from each side, within 5 s. A clock that is over 15 minutes behind its log counts as one of the f wrong ones, and an operator can state the time.

The *position clock* drives stamps, watermarks and eviction. It follows the service time, but never goes back, and steps forward only within a budget of 5 minutes,
which refills at 1% of the time. Eviction is 70 minutes behind it, so a wrong majority loses no booked slot. A larger gap, as after a long downtime, stays
until an operator [confirms the time](../docs/operations.md#recovery). Only a first start or a restore adopts the service time; if most clocks were far ahead then, it must be repeated.
A position clock that leads the service time runs at half speed.

| rule | condition |
|---|---|
| floor | The floor is the highest position clock that a majority of the group has reported. Frames carry it, a lower clock steps to it, and a start takes it from the log. |
| shards | A group adopts another shard's floor if that is at most 10 minutes above its own position clock or service time. |
| cap | A member uses its clock only up to 250 ms beyond those of a majority. |

Tokens expire by the service time too. While both the position clock and a wall clock or another shard contradict it, a node answers 503 instead of a [clearance](bug-clearance-by-disputed-time.md), and of a 400 or 401 that may depend on the time.
It then judges tokens by its own clock or, if the position clock is ahead, by the later of that clock and the service time. A deadline that only the position clock has passed gives 503 too.
