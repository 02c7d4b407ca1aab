# A successor depends on its predecessor's stores for up to 7 s

Reports: `LayoutScheduleTest.successorTakesOverOnlyWithServiceTimeOfMajority`
Status: fixed

That test's layout change took 17 to 21 s of its 20, so any change of the frames' timing could fail it. Its limit was first raised to 12 + 12 s, which hid the cause.

**Cause.** A timeline showed 11.2 s for the clocks, 1.6 s for the handover, and then 3.3 to 6.8 s until the nodes were `ACTIVE`. A node becomes so once its store is durable 2 s beyond the start. It waited for its periodic checkpoint, which comes every 5 s, at a different phase in each region. The 2 s were meant to let all members sync through the start first, which that period did not ensure either.

**Fix.** A successor's partition requests a checkpoint when it passes the start, and another 2 s later. That costs two checkpoints for each layout change, which all regions take at the same time. No message or rule changes.

**Test.** The test has its 20 s again. It and the new `successorIsDurableThreeSecondsAfterItsStart` both failed without the fix.
