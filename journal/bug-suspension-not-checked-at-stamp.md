# A suspended operator files plans through a lagging node

Reports: history 8, guards 9
Status: open

Independent testers (models), areas guards and history, found this.
A suspended operator or a revoked token can get plans admitted through a node that lags or, with several shards, is cut off.

**Cause.** Only the receiving node checks, with its own configuration. Nothing checks where the plan is stamped.

**Fix.** None has been tried yet.

**Test.** `lab/known-bugs/run.py suspension-not-checked-at-stamp`, which expects the failure.
