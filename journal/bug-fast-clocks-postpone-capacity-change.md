# Fast clocks postpone a capacity change without conflicts

Reports: retest rules 2
Status: fixed

An independent tester (a model) of the rules suspected this. With most clocks 3 hours ahead, `config airspace --capacity=0` reported `applied`, but the cell stayed open for 3 hours. No release has it.

**Cause.** While positions lag, the command [stated the service time as the start](bug-capacity-change-starts-in-the-past.md), which looks the same as a downtime.

**Fix.** It does so only after the change was refused without it, and prints that time. That case stays with the other bug.

**Test.** `lab/known-bugs/backup/fast_clocks_postpone_capacity_change.py --command --no-conflict` failed before.

**Cost.** While positions lag, a change with conflicts also saves an excluded plan.

## In 0.4.0

The command no longer retries from the service time, which [ends the remaining risk](bug-capacity-change-starts-in-the-past.md).
