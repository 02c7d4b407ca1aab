# While positions lead the service time, a feed omits a closure

Reports: a retest of the feeds' fixes
Status: fixed

An independent tester (a model) corrected fast clocks, after which positions lead for minutes. Feeds then omitted a closure over a flight that began in 99 s. No release had this bug.

**Cause.** [An event's lists](feed-event-state.md) covered only the time from the plan's position on.

**Fix.** `ClosureFinder` takes the earlier of that position and the service time.

**Test.** `FeedOutageTest.sendsClosureThatHasEndedByItsPosition`. No run of it without the fix is recorded.

**Cost.** A replay after the lead can omit a flight that has ended by then.
