# Operators can take more than their share

Reports: known 18
Status: open

The project's earlier reviews recorded this.
The unfinished requests of two operators can take a node's whole budget of large requests.

**Cause.** Each operator may hold half of it. It is also reported, but not reproduced, that only a plan's home partition checks the quotas.

**Fix.** None has been tried yet.

**Test.** `lab/known-bugs/run.py operators-exceed-their-share`, which expects the failure.
