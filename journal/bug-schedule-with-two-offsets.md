# A whole-day schedule with two offsets closed one hour a day

Reports: files 32
Status: fixed

Found by an independent tester (a model) of the importers. 00:00:00+01:00 to 23:59:59Z froze 3 of 72 hours.

Cause: the duration was reduced modulo 24 hours. Fix: an interval may exceed a day, and one whose end precedes its start by either reading ends on a
later day.

Test: `CompleteClosureTest.closesAWholeDayThatHasTwoOffsets`. No cost.
