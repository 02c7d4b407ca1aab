# A restore with a slow clock hides a loss

Reports: known 14
Status: fixed

The project's earlier reviews recorded this.
A lost plan's session gets no `history_lost` if it is later than the clock of the machine that ran `restore`.

**Cause.** The lost range ends at that machine's time, not at the restored cluster's first position.

**Fix.** A node that takes part in the first start computes the service time at which it was launched, and the lost range extends to it. The nodes store that position as `start-position`, pass it on, and keep the
lowest. Backups inherit the longer range. This also covers an old cluster that ran on after the `restore` command.

**Test.** `lab/known-bugs/run.py restore-with-slow-clock`, which failed before.

**Cost.** A node of a restored cluster polls two peers twice a second until it has voted for 20 s. One that missed the first start knows only the shorter range until a peer has answered.
