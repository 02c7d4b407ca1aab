# One voter's slow position clock stalls its group

Reports: the simulator's [lasting faults](lasting-faults.md), seed 25
Status: fixed

A majority's clocks had been 34 s behind, and were corrected. The connected majority with correct clocks then decided no new plan in time and refused most, for as long as a minority's fault lasted.

**Cause.** One voter still had the wrong clock, and received frames from a bare majority that included itself. It therefore saw no majority for the step, and kept the wrong service time.
It still led its stream, whose watermark follows its position clock, and every verdict waits for all watermarks. The failure detector measured a watermark against the leader's own clock, so nobody suspected it. The seed's layout change is not needed.

**Fix.** A member suspects a leader whose position clock has been over 1 s behind its own for 2 s. As always, a takeover needs a majority of suspicions, so a minority with fast clocks causes none.
The owner does not take its stream back while its clock is over 1 s behind both that stream's watermark and a live peer's clock.

**Failed attempt.** The owner first compared its clock with the surrogate's. It may have no link from that member, and then took the stream back again and again.

**Test.** `SlowLeaderScheduleTest`, with 3 and 5 regions, failed before. The bug was not shown with real processes.

**Cost.** The slow voter appends nothing until its clock has caught up. No format or message changes.
