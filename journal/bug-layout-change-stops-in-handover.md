# A layout change waits after a failure in its handover

Reports: known 2, layout 7, layout 13
Status: open

An independent tester (a model), area layout, found this.
A layout change can stop the cluster: if the only live node that stays crashes in the handover, or if a node is down while all others crash or one loses its disk.

**Cause.** Only gateways supply the plans through the switch. A statement reaches only the successor. A successor's unused disk counts as erased.

**Fix.** None has been tried yet.

**Test.** `lab/known-bugs/run.py layout-change-stops-in-handover`, which expects the failure.
