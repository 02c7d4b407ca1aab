# A repeated declaration leaves a second freeze

Reports: record 12
Status: open

An independent tester (a model), area record, found this.
`declare`, repeated after exit code 4, leaves a second freeze.

**Cause.** `--start` defaults to the present, so each run makes another plan.

**Fix.** None has been tried yet.

**Test.** `lab/known-bugs/run.py repeated-declare-leaves-second-freeze`, which expects the failure.
