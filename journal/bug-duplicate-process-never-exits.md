# Of two processes under one name, neither exits

Reports: recovery 14, known 23
Status: fixed

An independent tester (a model), area recovery, found this.
A second process under a node's name, at another address, waits instead of exiting.

**Cause.** A peer had one connection to each process, and sent only on the preferred one. The other process never heard of its rival's incarnation.

**Fix.** A peer whose two connections lead to different processes sends its replication frames on both.

**Test.** `lab/known-bugs/run.py duplicate-process-never-exits`, which failed before. It passed with each of three nodes duplicated; the first process exited, as documented.

**Cost.** After a peer's restart, frames are also written to a stale connection until that closes.
