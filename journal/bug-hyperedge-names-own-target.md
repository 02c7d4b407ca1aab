# A quarantined amendment's hyperedge names its own target

Reports: rules 8
Status: open

An independent tester (a model), area rules, found this.
The explanation of a quarantined amendment can name its own target, and a wrong slot.

**Cause.** `QuarantineCore.listActiveLinkers` does not remove the plan's own targets.

**Fix.** None has been tried yet.

**Test.** `lab/known-bugs/run.py hyperedge-names-own-target`, which expects the failure.
