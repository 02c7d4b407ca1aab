# A suspended operator cannot amend a flight in the air

Reports: known 19
Status: open

The project's earlier reviews recorded this.
A suspended operator cannot amend a flight in the air.

**Cause.** A suspension refuses all of the operator's requests when they are authenticated.

**Fix.** None has been tried yet.

**Test.** `lab/known-bugs/run.py suspended-operator-cannot-amend`, which expects the failure.
