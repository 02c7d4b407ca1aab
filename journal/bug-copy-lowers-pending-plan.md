# A copy puts a pending plan below its client's session

Reports: known 24
Status: fixed

An earlier review read this in the code. We reproduced it on three nodes in 10 of 10 trials: a plan with a session 0.5 s ahead got 202, and
a copy without a session then got a position below that session at another node. The lowest attempt counts.

The [check of an operator's access](bug-suspension-not-checked-at-stamp.md) now proposes a plan only once every watermark has passed its session.
After an acknowledgement no stream can therefore stamp a lower copy, and the same trials gave 0 of 10. A copy that is sent before the
acknowledgement is concurrent, and may be the one that is saved.

Test: `SessionScheduleTest`, which fails without that wait. Cost: none beyond that check's.
