# A withdrawal with `unless_started` releases an airborne flight

Reports: promises 1, usage 1, usage 2
Status: fixed

An independent tester (a model) paused two of three nodes, and the third appended a withdrawal before a cleared flight's start. It committed 30 s after the start, and a rival got the cell.
Another saw a delayed flight cleared ten minutes before its first reservation, with no delay in its answer, and an emergency cleared through a closure that no answer named.

**Cause.** The deadline bounds the position, and nothing bounds the time until the commit. The clearance did not look at the time at all.

**Fix.** See [final clearances](final-clearances.md), which also has the tests and the costs.
