# A feed repeats events, or ends without its error event

Reports: known 6, layout 20
Status: open

An independent tester (a model), area layout, found this.
A feed repeats a withdrawal or closure after a shard's outage, and a node that leaves closes feeds without an `error` event.

**Cause.** An early event is sent again at its position. `NodeApi.setOpen` closes connections without failing their subscriptions.

**Fix.** None has been tried yet.

**Test.** `lab/known-bugs/run.py feed-repeats-events`, which expects the failure.
