# Which waits for an operator the nodes can end themselves

## Problem

The simulator's progress check attested a majority in one seed of seven, and `cluster attest` can lose plans.

## The seeds by reason

These are the lasting-fault runs of seeds 70000001 to 70002000. A seed with several reasons counts under the first. About half of the simulator's starts follow a reboot, and one seed in eight runs at cluster version 5.

| reason | before | after |
|---|---|---|
| too many of the majority rebooted, or have a new disk | 144 | 142 |
| the majority needs a suspended node | 24 | 19 |
| no voter is left, but the nodes restarted without a reboot | 55 | 16 |
| nodes restarted without a reboot beside a voter | 55 | 0 |
| one of the last two at cluster version 5 | included above | 10 |
| **all** | **278 (13.9%)** | **187 (9.4%)** |

The second run had other changes too, so a seed's two schedules differ. One of its 19 failed as a [false alarm](bug-progress-checker-false-alarms.md), and all other seeds passed.
`skyway simulate` prints these counts as `runs_attested_for_REASON`. The check derives the reason from the true history, and fails a seed that waits without one.

A [new machine](machine-marker.md) has since become a further reason.

## Options

A member with a valid restart record has forgotten nothing. It must not vote only if another machine has replaced it. A majority of voting or resumed members rules out an ordinary recovery, as before. The options concern an attestation.

| option | result |
|---|---|
| **That majority needs one voter, and no absence** | Chosen. The absence predates the [pause fence](pause-fence.md), which already makes every voter know of an attestation. A paused process has used this rule since then. |
| Resume with any m resumed members | Loses a plan when an earlier machine restarts beside a missing member. The statement of `attest` excludes that, but the nodes have protected against it so far. |
| **Or it has m members that no restart or pause has interrupted for 10 s** | Chosen. An attestation counts only 10 s after its process started, so an earlier machine is never among them. The record gets a heartbeat. |
| One voter without that majority, or f + 1 continuous members | Landed, and [lost a plan](bug-earlier-process-helps-empty-disk.md) in even groups. |
| Count one such member as a voter | Loses a plan: a missing member may be stopped just before the statement and restart just after it. |
| Tell a reboot from a move by a machine id | Images and clones share `/etc/machine-id`, and containers lack it. Reasoned. |
| Suspend nobody for a refused connection | It would end the second row, but a disk that is lost beside a stopped node would then need `salvage`. [Tried before](bug-majority-waits-for-attestation.md). |
| Let a node that leaves on SIGTERM hand its own proxy to its peers | Not built. It would end the second row where the missing holder has left, but that node could then no longer resume. |
| Let proxies expire | Safe only while no clock stops. Reasoned. |
| Count proxies towards the f + 1 voters if a majority answers | Not built. It can help only an odd group of five or more in which just some missing members are suspended, and a weaker form [lost a plan](recovery.md#options) in the model. |

**The load and the warm-up.** The first version counted them as part of the interruption. With the unit's `RestartSec` of 5 s and a warm-up of 7 s, no supervised restart would have been short enough.
`StartHeartbeat` now advances the heartbeat in memory until the recovery starts. It writes nothing, because an earlier machine whose starts keep failing looks stopped to its operator.

The heartbeat also holds the service time. A resumed member uses it like `confirm-time`, to select one of two wall clocks that disagree. After a reboot that still takes the operator.

**What the change relies on.** The earlier process has not run since its disk was copied, and the missing members are stopped at the statement. If a missing member keeps voting behind a partition and an earlier machine restarts beside it, the two now continue.
The absence prevented that, unless the attested members had been silent for 30 s. Both conditions of the statement are false in that schedule.

## The waits that remain

`AmbiguousHistoryTest` runs two histories for each, compares the members' state, lets them continue, and requires that one history loses an entry.

| wait | the history that looks the same |
|---|---|
| a rebooted member | It committed with the missing members, and then got an old disk. A step of the clock voids the record, because a reverted snapshot of memory looks alike. |
| an interruption of 10 s without a voter | The member was moved and attested with the missing ones. |
| a suspended member | Here the holder of its proxy, which is cut off, cannot tell: it lets an erased member recover, whether or not that one has meanwhile committed with the suspended member. |

## Checks

`MoveSchedule` moves up to f members of a bare majority, attests it, commits, and returns the earlier machines beside the missing members. Each of these variants fails it with `watermark superset is violated`, among 30 seeds of 3 members, 30 of 5 and 6 of 12. They were planted in the version with f + 1:

- f continuous members
- any m resumed members
- a limit of 12 s for a restart
- a pause that does not end the continuity
- a heartbeat from a process that is not continuous

The variant with f + 1 fails it since it also replaces a member by an empty disk. The C++ model has neither rule.

## Cost

One flag in a frame, 16 bytes in the record, and at most ten more writes to the tmpfs each second.
