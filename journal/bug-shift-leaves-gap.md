# A shift leaves a flight without its airspace

Reports: apps 1, apps 2, later flights 1, later flights 3, later flights 5, later flights 7, later flights 8, later flights 10, later amend 1, later amend 2, later amend 4, later amend 5
Status: partly fixed

An independent tester (a model) of the commands delayed a drone in the air twice, after which it held nothing for two minutes. And `amend --shift-s` moved
one part of a split flight, which left a gap between the parts.

An amendment omits the passed slots, which a second delay moves into the present. `RouteReader` now restores them from the earlier plans.

`--shift-s` and `--release-after` now change every part (`PartAmendments`): after dry runs, in an order in which no part meets another, and with
an undo if a concurrent plan excludes one.

A tester of this fix found five mistakes, of which the first four are fixed. Another flight with the reference was changed too. An interrupted shift was applied twice to a part;
the command now counts each part's shifts. The joint dry run passed a closure that then excluded a step and its undo. A part that had ended missed a delay.
And flights of 0.2.0 were still shifted by part.

A second tester found four more, which are fixed. A repeated release cancelled a part that was delayed since; a repetition now skips every plan that is newer than its
own amendment. Inferring the parts of 0.2.0 cancelled the next flight with the reference, so we removed that inference. A release counted as a shift, so a shift of the same length
skipped a part. And a closure failed the dry run even if the shift avoided it.

Test: `AmendmentClusterTest`. Cost: one read for each earlier plan, and for a split flight one listing and up to two dry runs for each part, and a clearance for each if the flight is not cleared.

**Open.** While no node of some shard answers, the listing fails, so the commands miss the parts of an extension. `amend` then warns; refusing would keep a drone
from delaying. Of a flight without `flight_parts`, only the named part is changed: nothing stored distinguishes its next part from the next flight with its reference.
By the code, a second concurrent plan can exclude an undo, which the command reports; and a `--route` that moves a part's end by N seconds counts as a shift by N, unless it keeps a future start.

**Also open.** A further independent tester (a model) of `amend` moved the parts of a flight in the air by different totals, with exit code 0: by shifts of -600 and 600 s (a regression of the last fix),
of 60, 240 and 300 s, or after a release. `amend` infers a part's earlier shifts from its windows. No fix was tried; a plan would have to record its total shift.
