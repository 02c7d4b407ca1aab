# A restore with a slow clock hides a loss

Reports: known 14
Status: open

The project's earlier reviews recorded this.
A lost plan's session gets no `history_lost` if it is later than the clock of the machine that ran `restore`.

**Cause.** The lost range ends at that machine's time, not at the restored cluster's first position.

**Fix.** None has been tried yet.

**Test.** `lab/known-bugs/run.py restore-with-slow-clock`, which expects the failure.
