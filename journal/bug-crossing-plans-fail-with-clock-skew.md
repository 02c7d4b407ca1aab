# Crossing plans fail with clock skew between shards

Reports: rules 19
Status: open

An independent tester (a model), area rules, found this.
With over 2 s of skew between two shards' clocks, crossing plans from the slower shard are never saved.

**Cause.** `PartRedirects` remembers a lead of at most 2 s, and a new stamp at the rejected bound arrives too late.

**Fix.** None has been tried yet.

**Test.** `lab/known-bugs/run.py crossing-plans-fail-with-clock-skew`, which expects the failure.
