# The dry run of a saved flight gets 400 once it has ended

Reports: record 14
Status: fixed

An independent tester (a model) of recorded histories got 400 from a dry run, and 200 from a resend of the same plan.

`SubmissionChecker` applied the filing deadline without looking for the plan. It now refuses an expired plan only if a majority confirms that
it is not saved, and with 410 if it may be archived.

Test: `AirborneClusterTest.dryRunRepeatsVerdictOfFlightThatHasEnded`.

Cost: such a refusal takes up to two round trips to a majority, and is 503 without one.

**Retest.** A further tester, area clients, still got 400 once the plan's start was over an hour ago, because the read itself checks the age of its window. The dry run of an expired, saved plan now answers
from the saved verdict. `AirborneClusterTest.dryRunRepeatsVerdictOfFlightThatStartedOverOneHourAgo` failed before.
