# Commands erased each other's edits of the cluster directory

Reports: v4 maintenance 13, v5 operations 5, v5 operations 7
Status: fixed

Two independent testers (models) of the operator's tools found these.

| how it showed | cause | fix |
|---|---|---|
| A node that was moved during `layout change` exited with `has moved` | At its end, the command wrote back the directory that it had read at its start | It merges its result into a new read. Each round also takes the directory's addresses |
| Two simultaneous changes blocked the new node, also after `layout abort` | Each planned its own successor, and the abort abandoned one | Planning and recording hold the lock, so the second command joins the first. An abort abandons every successor of the directory and the nodes |
| One of two simultaneous `config token-keys` got 401 | It signed with a key that the other had not published yet | A rotation holds the lock until it has published |
| A move after an interrupted change was ignored, and then erased | The directory counted as outdated once the nodes had completed its successor | A directory that knows the current layout as its successor supplies the addresses |

`ClusterEditor` now holds a lock on `.lock` in the directory, and every editing command reads under it. That includes the choice of a new group's founders.

| option | assessment |
|---|---|
| hold the lock for a whole change | not built: a copy can take hours, in which no leaked key could be replaced |
| refuse a move while a successor is recorded | not built: an abort needs a majority, so a cluster whose majority must move could do neither |
| **a short lock, and a merge** | chosen |

The last fix of the table would have added a bug, found by reading: a node with outdated addresses and a current `layout.json` would have forgotten a peer's earlier move at its next start.
So a move now also holds in the next generation, if the node stays.

**Tests.** `test_layout_maintenance.py` and `LayoutStateMachineTest.moveHoldsInNextLayoutOnlyForNodeThatStays`. They were not run without the fixes. The testers' three scripts show the bugs on release 0.4.0, and pass now; the 401 had no script.

**Cost.** A command waits for another's edit: seconds, or the timeouts of a key rotation. The lock covers neither a second copy of the directory nor a command of 0.4.0.
