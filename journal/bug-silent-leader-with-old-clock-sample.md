# A silent leader with an old clock sample is not replaced

Reports: the simulator's [lasting faults](lasting-faults.md), seeds 87005292 and 87005912 at 63b99c83
Status: fixed

A connected, voting majority decided nothing for the 40 s of the check. One stream's watermark stood still, and no member started an election.

**Cause.** `FailureDetector` measured a watermark's lag against the lower of its own position clock and the leader's, however old the leader's last frame was.
If that frame preceded a forward step of the clocks, the member suspected the leader only after the length of the step, which was 57 s in seed 87005912.
In seed 87005292 the frame came from a new layout's member whose clock was not set yet, so the wait had no end.

**Fix.** The leader's clock counts only while the leader is live. Suspicion and fences do not affect safety.

**Test.** `PartialPartitionScheduleTest.replacesSilentLeaderWhoseLastClockSamplePrecedesStep`. It was not tried on real nodes.

**Cost.** A member that gets a stream only through a relay may fence or suspect a leader whose position clock lags. An election still needs a majority of suspicions.
