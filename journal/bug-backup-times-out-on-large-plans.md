# A backup times out on many large plans

Reports: tools 5
Status: open

An independent tester (a model), area tools, found this.
`backup` times out on thousands of consecutive plans of 10,000 cells.

**Cause.** A page is limited by its binary size, not by that of its JSON.

**Fix.** None has been tried yet.

**Test.** `lab/known-bugs/run.py backup-times-out-on-large-plans`, which expects the failure.
