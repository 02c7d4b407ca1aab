# After a pause, a node refuses a valid amendment with a final 400

Reports: v6 record 1
Status: fixed

An independent tester (a model) paused one node for 5 s. It then refused 27 of 40 amendments whose `as_of` was the current time, because that was "later than the service time". Clients take that for final, also for a drone in the air.

**Cause.** Three checks read the service time of the sequencer's last report. Until the sequencer has run again, that is the start of the pause. The same time judged overstays, exits, dry runs and the windows of reads.

**Fix.** They add the report's offset to the monotonic clock, as the other users of the service time did. One method now does that for all.

**Test.** `TimeScheduleTest.pausedNodeDoesNotTakeCurrentAmendmentForAFutureOne` failed without the fix, with the tester's message. The tester's script passes.
