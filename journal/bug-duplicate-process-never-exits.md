# Of two processes under one name, neither exits

Reports: recovery 14, known 23
Status: open

An independent tester (a model), area recovery, found this.
A second process under a node's name, at another address, waits instead of exiting.

**Cause.** Peers answer on the first process's connection, so the second never hears from them. The tester's control failed too, so that cause is incomplete.

**Fix.** None has been tried yet.

**Test.** `lab/known-bugs/run.py duplicate-process-never-exits`, which expects the failure.
