# One occupancy read under weekly closures stops all feeds, or ends the node

Reports: guards 5
Status: fixed

An independent tester (a model) found it, in the area guards. Under 8,192 scheduled freezes, one read of 30 days stopped other operators' feeds and listings
for 45 s. With 63 periods and a long reason, it ended the node with an `OutOfMemoryError`.

`ClosureFinder` tested each of 43,000 slots of each closure, on the thread that all heavy reads share. `closed` was then serialized as one chunk, and charged
to no budget.

The runs now come from the schedule's periods. A scan whose visitor takes over 50 ms continues in a further step. `JsonArrayStream` streams every list of an
answer, and the periods count toward the operator's unsent answers as they are collected.

Tests: `ClosedAreasTest`. Its tests of chunks, of the charge and of a streamed clearance failed before the fix; another compares the runs with the slots across both changes of the UTC offset.

Cost: none known.
