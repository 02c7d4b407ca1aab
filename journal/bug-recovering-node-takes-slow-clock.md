# A serving node took its service time from one slow clock

Reports: promises, seed 7102953
Status: fixed

An independent tester (a model) found that seed 7102953 of 0.3.0 refuses a valid exit as over 30 s ahead, with only a minority of wrong clocks.

**Cause.** A suspended node recovers again, but keeps serving. Until it has a quorum, `ClockSynchronizer.startClocks` sets the service time to the median of the wall clocks that it has heard.
The median of two is the lower one, which was 221 s behind. That is harmless at a process's start, when nothing is validated yet.

**Fix.** A member that has had a service time keeps it, unless voters or a clock quorum give it another.

Never changing it during such a recovery would be simpler. But a node whose machine was paused would then vote with an old time, and starting peers prefer a voter's.
Refusing requests instead would end the local reads that a minority must answer.

**Test.** `SuspensionScheduleTest.keepsServiceTimeWhileItRecoversBesideOneSlowClock` scripts the cause, and failed before. The seed gives another schedule now, because the simulator's faults have changed.
