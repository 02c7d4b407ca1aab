# A dry run counts its own plan, and alternatives exceed their applied set

Reports: rules 13, history 13
Status: open

Independent testers (models), areas history and rules, found this.
The dry run of a large pending plan can be excluded by that plan itself, and alternatives can reflect plans above their `applied_set`.

**Cause.** `ReadSlicer.sliceDryRun` looks for the saved verdict only once. `AlternativeFinder` reports the first dry run's set, and runs later batches at later positions.

**Fix.** None has been tried yet.

**Test.** `lab/known-bugs/run.py dry-run-excluded-by-itself`, which expects the failure.
